# A tenant that is kept open by reads alone never expires its history

Status: fixed
Area: tenants
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Expired files go an eighth of the retention later, without waking the tenant.
- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.

## How it showed

The retention is 10 s, and `--checkpoint-after` 2 s. A tenant stores 4 MB, drops the table and vacuums. It then gets one SELECT a second. 140 s later it is 8 KB, and the bucket still has all 4 MB. Seen in 2 of 2 runs. The control sends INSERTs, and the files go.

## Cause

`internal/worker/pages/checkpoint.go` returns early when there is no new txid, before `db.expired`. The janitor visits only cold tenants.

## A right result

An open tenant expires its history when that is due, whether or not it writes.

## The fix

Each survey asks the tenant's manifest, under today's retention, whether history is due (`DB.Untidy`). If so it makes a checkpoint, though nothing is new. That leaves one link of history, so a sweep that is cut short
is made up for by the next writer or the janitor. A sweep that failed, or that had to spare a snapshot's files, is repeated after 10 s.

The first attempt expired once, and freed nothing: the dropped table's file still held one live page. A checkpoint chooses the files to empty before it applies its changes, so it takes another to move that page,
and then that one's history must expire too. A tenant that shrank and went to sleep kept such a file for good, for the same reason. It now gets that second checkpoint as it goes cold.

It costs an idle open tenant one or two small files for each batch of history. `TestAnOpenTenantExpiresItsHistoryWithoutWriting` and `TestATenantThatShrinksAndSleepsKeepsOnlyItsContent` show it.
