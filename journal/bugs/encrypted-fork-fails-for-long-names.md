# An encrypted tenant couldn't be forked if the two names had over 109 characters

Status: fixed
Area: tenants
Severity: refusal

An independent tester (a model) found it in release 0.6.0.

**Symptom.** The fork failed every time, with `OUTCOME_UNKNOWN`.

**Cause.** The note that leads from a tenant to its fork had both names in its own, and storage takes 120 characters.

**The fix.** Such a note is named by a digest, and has the fork's name inside. Release 0.6.0 wouldn't follow it, so until the upgrade is finished the fork is refused with a clear error.

**The test** is `TestAForkOfAnyTwoNamesIsNoted`.
