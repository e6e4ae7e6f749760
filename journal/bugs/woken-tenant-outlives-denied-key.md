# A tenant that woke during a check went on serving after its master key was denied

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in release 0.6.0.

**Symptom.** A few tenants still read and committed 75 s after the denial.

**Cause.** A review went on checking the entries that it had just dropped, and withdrawing one deleted the new entry of the same key from the ring. Nothing checked that key again.

**The fix.** A review forgets an entry when it drops it. The same mistake could hide a shred, and is gone with it.

**The test** is `TestAKeyThatComesBackDuringACheckIsCheckedToo`.
