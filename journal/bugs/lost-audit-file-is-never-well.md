# A lost file of the audit log keeps the status at "not redundant", with no remedy

Status: fixed
Area: operations
Severity: minor

An independent tester (a model) found it. The fix for [damaged packs](redundant-with-damaged-packs.md) brought it in. It takes damage to every copy of one file, and breaks this promise:
`redundant` means that one more failure loses and blocks nothing, and `status --wait` returns once that holds.

## How it showed

1. Commit to a tenant, and put it to sleep. Stop the three stores, delete their `packs/`, and start them.
2. The status advises to purge those tenants and restore them from a backup. Purge every tenant.

It goes on saying "Not redundant", and names a file of `.audit.HOUR`. No command deletes that, and the log is kept for 400 days. Every `status --wait`, with `--redundant` too, then fails,
so a rolling restart has nothing to wait for. The control spares one store's packs.

## Cause

`node.trouble` (internal/store/report.go) counts every file with no sound copy, Paddock's own too. By the code, a template's file does the same, since a template never goes away.

## The fix

A store reports lost files of Paddock's own apart from the tenants', and the status names them in a note. Nobody can purge them, and one more failure takes nothing more from them.

Cost: `redundant` can be true while a template's file is lost, and with it pages of its tenants. The note says so, and stays as long as the file is listed.

`TestALostFileThatNobodyCanPurgeIsNamedAndLeavesTheStoresUp` shows it.

The tester's own script passes with the fix. The note still kept a plain `status --wait` from returning, and no step cleared it, so it is now a hint. We chose that over a command that deletes the files, after which `paddock audit` would have hidden the gap.
`TestTheRunbookForFilesThatEveryStoreHasLost` ends with "All is well".
