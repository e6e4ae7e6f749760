# A run could copy a cold head that was never settled

Status: fixed
Area: backups
Severity: wrong

**Found** by a reviewer (a model), who read the code. It wasn't shown on real processes, but a test of the call shows it.

**Cause** The call for a tenant's head only read it. A cold head that has reached one store, and loses to a later claim, may hold records that never commit.

**Fix** A cold head is settled first, as it already was for a follower. That costs one more call to storage for each tenant that a run copies.

**Test** `TestABackupGetsNoColdHeadThatWasOnlyRead`.
