# Packs that were brought back never reached a store that had caught up without them

Status: fixed
Area: storage
Severity: wrong

**Found by** an independent reviewer (a model), before the release.

**How it showed.** Two stores ran without their packs, while the third caught up. Once the packs were back, the third counted as redundant for good, without those files. If only one store had had a file, that stayed the only copy.

**Cause.** A pass skips a file that has no sound copy. The full pass after any restart used to find it later. With [logs of changes](../store-restarts.md) the cursor moved on, and nothing named the file again.

**Fix.** A store that answers that its copy is damaged logs the key again (K5). So the peer asks every few seconds, as one with a damaged copy does.

**Test.** `TestPacksThatAreBroughtBackReachAStoreThatCaughtUpWithoutThem`.
