# A key for each tenant, and shredding

## The problem

A search found a stored account number in workers' logs, the disk cache, every store and the backup. The only way to erase one customer from backups was to prune everybody's.
A lost key loses the books, so each choice below was weighed first by what could go wrong, and then by how few mechanisms it needs.

## What is encrypted

1. **Whole files and records.** It is the least code. But the janitor reads catalogs to know which files may go, and a backup reads catalogs, spans and records to judge a copy. Both would need every
   tenant's key. One customer who revoked a key would then hold back the backup's lag for good, and the backup's machine could read everything. On paper.
2. **Only pages and receipts.** The index has an unkeyed hash of each page, and each change has the database's checksum. With those, a guess at a salary can be tested, even after a shred. On paper.
3. **Everything, with an outline in the clear.** Chosen. Pages, patches and index nodes are encrypted as they are. A block or a record is an *envelope*: an outline, and the encrypted content.
   The outline has the content's own format, without whatever comes from the rows. So the janitor and the backups kept their code, and only get less when they have no key.
   A backup can't walk an encrypted index, so each catalog has a hash of the pieces in each encrypted file.

A file is encrypted if bit 48 of its number is set. That changed no format that names files, keeps them in order, and lets a listing show whether a plain one is left.

## The cipher, and nonces

AES-GCM with random nonces is good for 2³² messages, which a tenant with 500 commits a second reaches in 99 days. A counter would have to survive failovers, forks, restores and storage that goes back, and the last of those grants the same leases again.
XChaCha20-Poly1305 has room for a random nonce in every message, and is one call of Go's library. It adds 40 bytes to each piece and about 65 to each record, and takes 1.0 µs more to encode a record of 500 bytes.

Temporary files and the spill file use AES-CTR under a key that only the process has, with a new nonce for each write, and keep their checksums in memory. Writing and reading back 4 KiB then takes 8.2 µs instead of 3.5.
It was first always on. That was simpler, but clusters with no key would have paid, so it starts with the cluster's first key. A worker that only forwards a request doesn't know its tenant, so it can't go by tenant.

## Where keys live

| Option | Verdict |
|---|---|
| In the tenant's head | Every snapshot has that, so a locked backup would keep the key |
| One key for each master key, unwrapped once, which wraps the tenants' locally | Wakes would call no service. But customers' own master keys still need all that follows, so it only adds a mechanism |
| A head for each name, with a list of keys | A name that tests use again and again would grow without bound |
| **A head for each key, `.key.NAME.ID`** | Chosen. It is as durable as any head, and lies in its tenant's group of stores, so the loss of another group doesn't take it |

The id is a digest of the key, so a wrong key is noticed before anything is written with it, even for an empty tenant. Each wrapping is unwrapped once before it is stored.
A shred turns the head into a tombstone, which the stores already took as an order to erase its earlier versions from their index. On S3 the versions of the object are deleted.

A shred must never take the key of a tenant that is being created under the same name. So a creation makes its key after its claim, and a shred lists the keys, claims the name, and only then destroys what it listed.

`gocloud.dev/secrets` has the same URLs. But it reports an expired token and a denied key alike, and only one of those may close a tenant, so the two services' own clients are used directly.

## Failovers and denial

The writer sends its key to its standbys, in batches, whenever their replicas change. Any other worker asks the head's members before it asks the service, which covers moves, and a writer that has restarted.
A wrong guess: that a lease has one set of members, so that one gift for each lease would do. A wake's first head can have fewer, and the test of an outage found standbys with no key.

Checking each of 120,000 held keys twice a minute would take twice the default rate. So a worker checks each master key that it has in use, on one of its keys, every 20 s.
Rewraps and shreds are noted in a short list in the cluster record. From that one list, workers learn which records to read again, and backups which to copy.

A denied tenant is put to sleep with the key that its writer still has, so no log is left waiting.

## Conversion

The writer publishes a head that names the key, and only then encrypts. Each checkpoint then moves up to 32 MiB out of plain files, as a compaction does, and tags are stored again with the same bytes.
Rewriting the history was weighed and dropped: links, replicas' generations and backups' checks of descent all go by its hashes, and it expires in a week anyway.

No listing shows a tenant until it has its head, so a pass can't tell that no plain one is on its way.

| Option | Verdict |
|---|---|
| One more pass after an hour | The first design. The status was wrong for that hour |
| Each creation reads the record, before and after | A read more for every creation in every cluster, and a crash between the head and the second read still escapes. On paper |
| **Ask every enrolled worker before the pass** | Chosen. Each takes the record, and says in which groups it is storing a plain tenant. A worker that enrols later reads the record before it serves |

So a worker that is down holds up `No plain copy is left` until it is back or removed, which is also true of its disk. The late pass stays for one case that no answer covers:
a first head that reached only one store before its creation failed, that the listing missed, and that a later claim settles.

A group's round of rotation was first a counter. A test that restored an old snapshot showed that the record then counts again through rounds that the keys already have, so a rotation could pass over keys and report success.
It is now the time of the order, and a sweep that finds a key with a later round takes that order over.

## The keys' backup

Snapshots of all keys, which expire after a day, would rewrite two million keys for each new tenant, or else lag behind the data. The place is instead a mirror with one object for each key, written before the first copy that needs it.
It deletes only for a shred or a later wrapping, never just because the cluster lacks a key. There are no old copies to expire.

The place follows the record's list of changes, and a change of a key and its note are two writes. Noted afterwards, a change was missed if the worker died between the two. Noted before, the backup may look too early.
So it is also noted between the claim of the key's head and its change, and whoever follows a note settles that head, which either finds the change or fences it.
A list of unfinished changes was weighed, but something would have had to clear it. The count goes back with the record, so it holds only under the mark of the last accepted loss.

Keys that storage has lost stay in the place, where no rotation reaches them. The backup could give them back to the cluster, but its token would then write keys, and race with shreds. It counts and names them instead, each time that it compares all keys,
which follows every rotation and every accepted loss. A worker that has such a key in memory does store it again, since its tenant may still be committing.

## What it costs

`bench app`, `cold` and `stampede` with `--cores 8`, with and without `--kms`, and Vault on the same machine. Other work had the machine's other cores.

| | Plain | Encrypted |
|---|---|---|
| CPU for a request of the application's mix, in three pairs of runs, µs | 309, 277, 275 | 312, 292, 308 |
| A cold tenant's first commit at 1 MB, p50 in two runs, ms | 14.3, 15.0 | 15.5, 14.7 |
| The same at 200 MB | 12.3, 12.2 | 16.9, 13.3 |
| The same for a tiny tenant with 2,000 commits | 6.5, 7.0 | 10.2, 9.7 |
| Those three with a master key in a file, ms | | 14.7, 12.8, 7.2 |
| Those three with 30 ms added to each call to storage, ms | 102, 356, 133 | 102, 360, 135 |
| The longest wait when a worker with 8,000 tenants is killed, ms | 1,416 | 1,432 |

The goals were 3% of CPU, and a tenth of a cold open. The pairs can't settle the first: the proxies, which do the same work either way, differed by up to 10%.
In a profile of the workers and stores, 0.5% of the samples are in the code of encryption and keys.

The second is missed for the quickest opens, by the call to Vault, which takes about 3 ms. That call already runs beside the lease's claim and the first read of pages.
Only keeping sleeping tenants' keys in memory, or the second option of [where keys live](#where-keys-live), would save it.

### Measured again, on cores of their own

Both were repeated on twelve cores that had no other work, with Vault among them.

Runs in turn still couldn't settle the CPU. With `bench app --tenants 300 mix@1500` a request took 241, 224 and 232 µs plain, and 204, 237 and 247 encrypted, and the proxies moved by as much: −12%, +5% and +5%.
The host's speed changes from one minute to the next. So the two clusters then ran at the same time on the same eight cores, at `mix@800` each, which gives both the same noise. The proxies then agreed to 0.6%.

| | Plain | Encrypted | |
|---|---|---|---|
| CPU for a request, side by side, µs | 313.9, 308.5, 284.4 | 313.7, 310.6, 288.7 | −0.1%, +0.7%, +1.5% |
| A cold tenant's first commit at 1 MB, p50 in turn, ms | 13.95, 13.57, 13.44 | 13.70, 13.31, 13.70 | −2%, −2%, +2% |
| The same at 200 MB | 11.26, 10.75, 10.24 | 12.16, 10.24, 10.75 | +8%, −5%, +5% |
| The same for a tiny tenant with 2,000 commits | 6.33, 6.08, 5.31 | 7.74, 6.59, 6.78 | +22%, +8%, +28% |

The goal for CPU is met, and so is that for a cold open but for the quickest, which takes 0.5 to 1.5 ms longer. No code was changed for this, so the earlier 3 ms probably came of the busy machine.
What is left is a chain: the head names the key, the key's head has it wrapped, and only then can Vault be asked. It stays missed, since both ways to save the call would let a cold tenant open for a while after a denial.
