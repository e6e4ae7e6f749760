# A migration that outgrows its writer's free disk starts again for ever, and its tenant stays down

Status: fixed
Area: migrations
Severity: outage

Found by an independent tester (a model). It is what is left of [the bug of migrations without room](migration-without-room-loops.md), and breaks the same promise:
a tenant whose migration fails stays as it was, keeps serving, and is listed by `paddock migrate status` and `paddock status`.

## Steps

1. Start three workers with `--memory 512MiB` and the default `--cache-disk`, on disks of 64 GiB. Fill a tenant to 820 MB, and put it to sleep.
2. Leave 800 MiB free on each disk.
3. Add the migration `UPDATE t SET v = v * 100`, and read one row again and again.

For the 70 s that it was watched, every read gets 503, or 429 "no room for more of the tenant's unsaved pages". The migration has no failure, and the status says "All is well". 2 runs of 2.
In the control the disks stay empty, and the first read gets the migrated row in 4 s. At 677cc5f every read gets 503 too.

## Cause

`maxOpen` (internal/worker/pages/room.go) goes by `--cache-disk`, and not by what the disk can spare. When the disk refuses the spill file, `admit` returns `ErrFull`, which counts as passing,
though no checkpoint can free an open transaction's pages. A client's transaction of that size likewise gets 429 at each try, where a sort would get `SQLITE_FULL`.

## A right result

A transaction that doesn't fit by itself fails by name. The migration is then listed as failed, and the tenant serves with its old schema.

## Fix

The spill file now keeps why the disk refused a page, and how many it held then. If the disk is sound but can spare no more, a transaction that has run out of room is held to the usual limit, with that figure in place of `--cache-disk`.
Past it, it gets `TRANSACTION_TOO_LARGE`. The migration is listed as failed, and in the tester's case the first read is answered after 2 s.

**Cost.** Room that sorts or other programs took for a moment can fail a migration, which then needs `paddock migrate retry`.

**If every disk is full.** On a disk that is full, hung or failing the refusal counts as passing, since the tenant goes to another worker. With none to go to, the migration at first started again for ever.
It now fails at its sixth try on a full disk, after 8 to 16 s, and its tenant serves. `TestAMigrationFailsByNameWhileAllDisksAreFull` shows it on real processes.

**Test.** `TestATransactionThatTheDiskCanNeverSpareIsRefusedByName`.
