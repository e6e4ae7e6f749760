# Without its `temp/` folder, a worker failed larger statements until it was restarted

Status: fixed
Area: operations
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** The folder always looks empty, since its files have no names, so a clean-up of empty folders removed it. From then on an UPDATE of a 2 MB table got 503, and so did a request of 100 KB.

**Cause.** It was made only at the start. Of the three places that created temporary files, only imports made it again.

**Fix.** All three now use `fsutil.CreateTemp`, which makes the folder if need be. That costs one `stat` for each temporary file.

**Test.** `TestALostTemporaryFolderIsMadeAgain` in `worker/engine`.
