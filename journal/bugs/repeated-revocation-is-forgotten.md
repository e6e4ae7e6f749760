# A tenant's revocation that had to be repeated was undone by an old copy of storage

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in a check of [the endings of tokens](../endings.md).

**How it showed.** A revocation got 504 but took effect, and its repeat succeeded. On a copy from before both, the token wrote even after `accept-loss --all`.

**Cause.** Nodes kept only the epoch that a successful call had replaced. Epochs were random, so that said nothing of earlier ones.

**Fix.** Epochs now rise, from above any that 0.4.0 draws, and nodes keep the one that a revocation led to. To revoke whenever the epoch merely differs would have ended good tokens after any 504.

**Cost.** If 0.4.0 revokes a tenant's tokens after this release has, the next `accept-loss --all` revokes them once more.

**Tests.** `TestANewEpochIsAboveAllEarlierOnes` and `TestAnOldCopyOfStorageRevivesNoToken`.
