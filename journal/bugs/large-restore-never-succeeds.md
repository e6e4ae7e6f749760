# A restore that differs in more pages than its writer has room for never succeeds

Status: fixed
Area: tenants
Severity: refusal

Found by an independent tester (a model). docs/tenants/data.md says that a restore brings back any point within the retention as one commit, and names
no limit on its size. `migrate roll-back` uses the same restore.

## Steps

1. Start three workers with `--memory 256MiB --cache-disk 32MiB`.
2. Fill a tenant to 225 MB in 22 commits, with one row of 3 kB in each page. Note its txid.
3. Update all rows, in 22 more commits.
4. Restore it to the noted txid.

After 60 s the call gets 504 `OUTCOME_UNKNOWN`, "no room for more unsaved pages in this worker's memory or on its disk". The content is unchanged.
The restore holds the write turn meanwhile, and goes on after its caller has hung up. With 513 MB, `--memory 512MiB` and `--cache-disk 128MiB` it took 77 s.

In the control, with `--cache-disk 2GiB`, it succeeds in 3 s.

## Cause

`history.Restore` (internal/worker/tenant/history/restore.go) copies every page that differs into one draft, and nothing is uploaded before `Seal`.
So the draft must fit in memory and the spill file. Unlike [a large transaction](open-transaction-refuses-neighbours.md), its user can't split it,
and `transaction_bytes` doesn't bound it: a tenant that changed in small commits can differ in all its pages.

## A right result

The restore uploads its pages as it reads them, as a fork does. Or it is refused at once, with a message that names `--cache-disk`.

## Fix

After its first 8 MB, a restore only notes where each page is (`Writer.Copy`), and the upload reads them from the past. The tester's case now gets 200 at once.

**Cost.** It still takes about 120 bytes of memory for each page that differs, until it has committed.

**Test.** `TestARestoreOfAnySizeFits`.
