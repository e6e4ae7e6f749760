# Checksums of heads in a bucket

**The problem.** [One flipped bit deleted a tenant](bugs/flipped-bit-in-bucket-deletes-tenant.md). Stores check their own disks, but on S3 we had trusted the server.

| Option | Why not |
|---|---|
| Compare the ETag with the content's MD5 | It is no MD5 under a key service's encryption, and a faulty copy of a bucket has a right ETag for wrong bytes |
| A checksum in the object's metadata | 0.6.0 would ignore it, so it needs no level. But copying tools may drop metadata, and its absence could never count as damage |
| A checksum in `lease.Head`'s own encoding | It wouldn't cover the promised number, and the stores, messages and backups have checksums already |
| **A checksum at the object's end, under level 5** | Chosen |

The new format is 4, since one flipped bit turns a 3 into a 1 or a 2, which have no checksum. The name seeds the checksum, so an object under the wrong key fails it too.

**Earlier heads.** A cold head may never be written again, so one pass rewrites them all. That is a GET and a PUT for each, 32 at a time, or about $5.40 for a million heads at Amazon's prices.
Their ETags change, so the next backup and the feed of all tenants read each head once more.

Any rewrite would give earlier damage a sound checksum, and so would a janitor's claim. We first meant to hand the janitor a flag that says "unchecked". But its own claim loses that flag, and it would have nothing to do but wait for the same rewrite.
So the test is in the bucket's reader, before any write, and holds from the first restart:

- A head has a lease, and that has been promised. One flipped bit had made lease 1 pass for no head at all.
- The object has the sweep time twice, once for its reminder. The two must agree.
- A tombstone names no workers, and an ended record no files. A live head with a checkpoint names some.
- A tombstone that names files has the sweep time 1, which every deletion gives it. Our first rule stopped there, and was wrong: a creation that takes over a fresh tombstone sets another time. Such a head is believed if the deletion's reminder or its record exists. The reminder now stays until the record does.

**What remains.** Before its rewrite, a head has no second witness for its settings, its dates, the lease of its birth, the number of its oldest checkpoint, or the content of the cluster record. Damage there can still shorten a history or change a setting.
The blocks that a manifest names have hashes, so damage to those stops a sweep.

An unreadable head has no repair but a sound copy of the object. If it is the cluster record's, workers can't start, where before they might have gone by a wrong one.
