# AUTOINCREMENT gives an id twice after a schema statement that committed nothing

Status: open

**Found by** an independent tester (a model).

**The promise.** "`AUTOINCREMENT` never gives an id twice."

**How it showed.** With no fault, in every run. A sends `BEGIN CONCURRENT` and an `INSERT … RETURNING id`, and gets 2. Someone sends a misspelt statement or `PRAGMA optimize` with a read-only token, or a schema statement in a transaction that is then closed. B inserts a job, also gets 2, and the job is deleted. A's `COMMIT` succeeds, with id 2.

Also: B's open transaction inserts the explicit id 2, and sends `RELEASE` with a key. A begins, and gets 2. B commits, the row is deleted, and A commits.

**Cause.** The [earlier fix](concurrent-reuses-autoincrement-id.md) orders these events by txid (`intact`, internal/worker/engine/rowids.go). A statement that commits nothing makes `detach` forget the reservations and leaves the txid, so `watch` sets `since` to A's own snapshot. In the second case a receipt raises the txid while the stray row is still uncommitted, so `snapshot > s.after` holds though the snapshot lacks the row.

**What would be right.** A has a conflict, or the ids differ. A count of `forget` calls, kept with each reservation, would tell the first case.

**Test.** None yet.
