# A file that Drizzle had applied ran again, because of the number of the cluster's first migration

Status: open

**Found by** an independent tester (a model).

**The promise.** What the tool applied counts as taken. After Paddock's first migration, a tool's row for the next one holds the tenant.

**How it showed.** Import a tenant on which Drizzle has applied two files, the second of which multiplies amounts by 100. Then do either:

- Add an index of your own as `0007_index`, and later Drizzle's whole folder, `0000_init` (with `IF NOT EXISTS`) and `0001_cents`.
- With the files numbered 0000 and 0002, as after a dropped one, add `0002_cents` and a new `0003_due`.

The amount 500 becomes 50000, and `add` succeeds. Each hash is in the tenant's table. 0.2.0 is right in both cases, and so is the second with no gap.

**Cause.** [The fix for a skipped Drizzle migration](drizzle-new-migration-skipped.md). `readHashes` ignores the whole table, for good, if the plan's first step has a four-digit number that is at least
the count of rows. It assumes that this step is Drizzle's, and that the numbers have no gap.

**What would be right.** A step whose hash is in the table counts as taken, or holds the tenant. It never runs unasked.
