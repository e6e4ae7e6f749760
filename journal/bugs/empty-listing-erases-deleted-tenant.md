# One blank reply from S3 erased a deleted tenant that should have been kept

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), with a mock S3 that answered one listing with an empty 200. The tenant's files were gone in seconds, and its undelete failed.

**Cause** The SDK reads an empty 200, or a page of HTML, as a listing with no fields, and a missing `IsTruncated` was taken for false. The sweep then deleted whatever that listing didn't protect.

**Fix** A reply that doesn't say whether it is the last is asked for again, for versions too. So is a write's reply with no ETag, which a gateway could have made up in the same way. And no sweep lists records any more: `Erase` takes only its own record's leases, and `Sweep` reads the tombstone's record by its key, and starts after that tenant.

The tester's script waits for the janitor's listing of that name's records, in order to spoil it. There is none now, so its set-up fails. With that wait removed it passes.

**Test** `TestAListingThatLacksADeletedTenantErasesNothing`, and `TestOnARealServer`, in `internal/storage/s3`.

**Review** An independent tester (a model) agrees that the script rejects a right fix: it stops in its set-up, since the listing that it waits for never comes. Passing without that wait proves little, as nothing is then spoilt. So the tester blanked every other listing of heads and files, and then answered every listing of the records with a well-formed empty page. The files stayed, and the undelete gave every row. 0.2.0 loses them in the second case. The narrower sweeps have [a cost](purge-leaves-failed-imports-upload.md).
