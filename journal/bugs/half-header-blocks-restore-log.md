# Half a first line made the log of `tenant restore` unusable

Status: fixed
Area: operations
Severity: minor

**Found by** an independent tester (a model), by reading.

**How it showed.** The disk filled while the command began its log. The next run said that the file wasn't the log of a restore.

**Cause.** Only an empty file counted as new.

**Fix.** A file that has only the beginning of a log's first line is started again. No tenant is restored before that line is whole. Any other file is still refused, and left as it is.

**Test.** `TestALogWhoseFirstLineWasCutShortIsStartedAgain`.
