# At the upgrade from 0.1.0, two stores on empty directories serve on without confirmed writes

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it, as a gap in the fix for [two empty stores](two-empty-stores-lose-writes.md). It breaks this promise: a client sees its own acknowledged writes.

## How it showed

1. On 0.1.0, commit a row. Kill one store, commit a second row, and put the tenant to sleep.
2. Stop every node, as that upgrade requires. Start the new release, with the other two stores on empty directories, as with missing mounts.

The tenant has one row, and the status says "All is well". Nobody consented. The control empties one store. From 0.2.0 the group waits, as it should.

## Cause

`loadRoster` (internal/store/roster.go) gives an earlier release's directory a roster only if it knows its storage's identity. 0.1.0 had no identities, so the three directories pass for a new group.

## The fix

Every directory of an earlier release now starts with a roster, whether it knows its storage or not.
That alone isn't enough: a store kept no roster until it had an identity, so consent to the loss would never reach its peers, and without them no identity can be made.
A roster that exists is now kept and passed on before that too. Three new directories still make none.

While the group waits, workers of that upgrade take no calls, so the consent goes by `--accept-loss`, as the stores' logs say.

Cost: a directory that an earlier release made and never used also makes its group wait for consent, if both others are new.

`TestAGroupFromBeforeIdentitiesWaitsForTwoDirectoriesOrForConsent` shows it.

The tester's own script passes with the fix. So do consent by code and a mended mount at that upgrade, in the first group, a later one, or both.
