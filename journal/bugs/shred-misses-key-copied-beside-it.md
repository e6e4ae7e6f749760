# A key that was copied during its shred stayed in the keys' place

Status: fixed
Area: backups
Severity: leak

An independent tester (a model) found it by reading release 0.6.0.

**Symptom.** The wrapped key stayed until the next comparison of all keys, though the backup had followed the shred.

**Cause.** A copy that came between the shred's listing and its mark was seen by neither.

**The fix.** The shred lists the key's objects again after its mark.

**The test** is `TestAShredErasesAKeyThatIsCopiedBesideIt`.
