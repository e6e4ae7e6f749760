# A continuous backup ignored commits under a lease number that was used again

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), by reading. Three tries on the real program hadn't shown it, but a test of the package does.

**How it showed.** Storage went back while the workers kept running, and a tenant woke under the lease number that the backup had last seen. Its new commits weren't copied until it slept or reached its former txid, and the lag didn't show that.

**Cause.** A writer's news from before the end of the copy passed for old news if its lease had the same number.

**Fix.** News can be old only if a fetch of that tenant has ended since the round began. Any other that is behind the copy makes the follower ask for the end of the log, which costs one small request.

**Test.** `TestAFollowerCopiesCommitsUnderALeaseNumberThatIsUsedAgain`.
