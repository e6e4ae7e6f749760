# A flipped bit in a worker's temporary files was served, committed and stored

Status: fixed
Area: storage
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** One bit was flipped in a file that the writer had open in `temp/`. After `SAVEPOINT`, a large UPDATE, `ROLLBACK TO` and `COMMIT`, a row that no commit had
changed read "has 9000" for "has 1000". So did a 2 MB INSERT, and a temporary table. Every request got 200.

The new test also confirmed a lead. With the journal cut short, `ROLLBACK TO` failed, but later reads showed 12,189 rows of the UPDATE that was never committed.

**Cause.** Journals, sorts, temporary tables, large bodies and answers, and uploads were read back unchecked. The damaged bytes then got sound checksums in the log and in storage.
A file that ended early passed for one at its end, and a failed read left its connection in use.

**Fix.** All of them are now one type, `fsutil.TempFile`, which keeps the file's size and a CRC-32C for each 4 KiB in memory. A write to part of a block checks the rest of it first.
After one failure every call fails, and never with `io.EOF`. In SQLite that finishes the connection and the request, which commits nothing. A request's body gets 503, an answer's
connection is cut, and an upload fails without being called a bad database.

**Cost.** A thousandth of each file's size in memory, and a checksum and a copy for what is read. Journals under 1 MiB never reach the disk, so ordinary commits pay nothing.

**Tests.** `TestADamagedTemporaryFileFailsItsRequestAndCommitsNothing` in `worker/engine`, `TestABodyThatTheDiskHasDamagedIsNotRun` and `TestAnAnswerThatTheDiskHasDamagedNeverEndsCleanly` in
`worker/front/httpapi`, `TestAnUploadThatTheDiskHasDamagedIsNeitherReadNorBlamed` in `worker/pages/sqlitefile`, and `TestATempFileIsRightOrFails` in `base/fsutil`.
