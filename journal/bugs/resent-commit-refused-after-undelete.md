# After an undelete, a resent `COMMIT` that had been applied was told to start again

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model).

**Cause** A baton of another cluster had its receipt looked up before it was refused. One of an earlier tenant of the name was refused by a second check, which didn't.

**Fix** One check does both. `TestAResentCommitGetsItsAnswerAfterAnUndelete` shows it.
