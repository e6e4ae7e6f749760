# At the upgrade from 0.1.0, two stores on empty directories serve on without confirmed writes

Status: open

An independent tester (a model) found it, as a gap in the fix for [two empty stores](two-empty-stores-lose-writes.md). It breaks this promise: a client sees its own acknowledged writes.

## How it showed

1. On 0.1.0, commit a row. Kill one store, commit a second row, and put the tenant to sleep.
2. Stop every node, as that upgrade requires. Start the new release, with the other two stores on empty directories, as with missing mounts.

The tenant has one row, and the status says "All is well". Nobody consented. The control empties one store. From 0.2.0 the group waits, as it should.

## Cause

`loadRoster` (internal/store/roster.go) gives an earlier release's directory a roster only if it knows its storage's identity. 0.1.0 had no identities, so the three directories pass for a new group.
