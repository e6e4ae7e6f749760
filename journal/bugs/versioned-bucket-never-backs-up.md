# With storage in a versioned bucket of SeaweedFS, no backup ends, and listings repeat tenants

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), in plain use of SeaweedFS 4.18, the server that the tests run on. The fault is that server's, but Paddock neither refuses it nor copes.

**Promise** "A bucket may have versioning" (docs/operating/storage.md). A run adds a snapshot, and a listing has each tenant once (docs/internals/promises.md).

**Steps** Switch versioning on in a bucket, start a cluster on it, and create `alpha`, `beta` and `gamma`.

- `paddock backup run` never ends, prints nothing and saves no snapshot.
- A listing in pages of two gives `alpha, beta, beta, gamma`.
- With `acme` and `acme-eu`, the listing is out of order, and one in pages of one or two never ends.

**Control** Without versioning all is right. So is a versioned bucket as the backups' place, with 2,700 files and pruning.

**Cause** In such a bucket the server lists as if each key had a suffix, which it keeps versions under. So `start-after=gamma` returns `gamma` again, and `acme-eu` comes before `acme`.
`Storage.pages` (internal/storage/s3/s3.go) passes that on unchecked. A backup's `scan` (internal/backup/pass.go) ends only at an empty page, so it captures the last tenant for ever.

**A right result** Keys that don't follow `after` are dropped, and the order is mended, or such a server is refused at the start. A backup fails if a page doesn't advance.

**Fix** `List` drops keys that don't follow `after`, and sorts the rest. The only keys that such a server can still be holding back are those that the page's last name starts with, so it reads those too. Refusing the server at the start would have stopped clusters that run on it today.

**Cost** One more GET for each hyphen in a page's last name.

**Test** `testVersioning` lists such names in pages of every size, on SeaweedFS. Without the fix it gets one name for ever.
