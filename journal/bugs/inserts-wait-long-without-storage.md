# While storage is down, a request that adds rows can take over 10 s

Status: open
Area: transactions
Severity: outage

An independent tester (a model) saw it once, in [the last check of the promises](../promises-checked.md#the-last-check). Three requests of one tenant took 10.8 to 12.4 s while no worker could reach storage. Nothing was lost or applied twice.

By reading, `awaitNumbering` waits off the request's clock, behind a statement that is stuck on storage. That isn't confirmed.
Ten statements got a `SQLITE_BUSY` that the manual documents, but `verify` doesn't expect there. It reported nine of them as half a transaction that committed, though none had.

No test shows it: it was seen once, under random faults.
