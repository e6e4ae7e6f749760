# The proxy served a deleted tenant's rows, even for a new tenant of its name

Status: fixed
Area: replication
Severity: leak

An independent tester (a model) delayed S3's reply to a tombstone by 700 ms. The listing dropped the tenant, and a new, empty one was created under its name.
A read of that through `paddock proxy`, with the admin token, returned the deleted tenant's rows, for 6 of 6 tenants. Purges and expiring branches end in the same way.

The writer that had sent the tombstone still left reads to a standby's word, and nobody had closed that standby's replica.
The cause, the fix and the tests are those of [the stale read from a sleeping writer](proxy-reads-stale-from-sleeping-writer.md):
see the row "being deleted" of `TestTheStateOfATenureDecidesAReadWhoeverFinishesIt`.
