# A released import took writes before its migrations, which then converted them

Status: open

**Found by** an independent tester (a model).

**The promise.** After `add`, no request sees the old schema but on a stuck or held tenant. An unknown import refuses writes, since their rows could be in the units of a migration that it has yet to take.

**How it showed.** Add three migrations: a table, an index, and `UPDATE entries SET amount = amount * 100`. Import a file of 50,000 rows with no list, so it is held.
Two clients keep inserting the amount 500, and get 409. Run `migrate release acme --has 0001_init`. One acknowledged row then has 50000.
5 of 5 runs, with no fault. 0.2.0 is right in 5 of 5, and so is an import with `--has`.

**Cause.** [The fix that lets a released tenant answer reads](release-blocks-reads.md). `override` clears `unvouched` and leaves `migrated` set, so `mayWrite` and `Recall` let writes in
from that record on. They get the write turn between two steps, or before the first.

**What would be right.** Reads go on, but an import's writes wait, or are refused, until it has taken what is due or is stuck.
