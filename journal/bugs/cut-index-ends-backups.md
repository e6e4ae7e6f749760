# One part of the index that was cut short made every later run fail

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it.

**Symptom.** Even `--full` failed with "is damaged", and gave no advice.

**Cause.** A run dropped only the parts that a probe found lost, and a probe reads one byte.

**The fix.** A full pass, or a follower that repairs a loss, first reads the parts that it builds on, and takes the damaged ones for lost. That costs a second read of one index.
A damaged snapshot or tip still fails the run, since nothing else says what it had. The error now says to put it back or to delete it.

**The test** is `TestThePartsOfAnIndexThatAreCutShortAreMadeAgain`.
