# An import of a file that is in use held half of some transactions

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model). An application committed transfers to its file while `paddock tenant import` uploaded it. All 8 imports succeeded and passed `integrity_check`, with credits that lacked their debits.
Templates had it too, and so did WAL mode if the application closed its connection between requests. The Go client didn't even look for a `-wal` file.

**Cause** The command looked for `-wal` and `-journal` once, before the first byte, and between commits neither exists.

**Fix** The package `dbfile` looks again after each read, and before it passes those bytes on: for a journal, for SQLite's write lock, and for a change in the file's size or time. The upload then breaks off, which creates nothing.
It first waits until the file's time is a tick old, so that no write can leave that as it is. The command and the Go client both use it.

**Not taken** Holding SQLite's shared lock would give a whole copy, but would fail the application's writes for as long as the upload takes, and wouldn't stop a checkpoint in WAL mode. The header's change counter doesn't rise with each commit in WAL mode or under an exclusive lock.

**What it can't see** A pipe, `curl`, or a file that a Go program wraps in another reader. The manual says so.

**Tests** `TestAFileThatIsInUseIsNeverImportedTorn` in `e2e`, and those of `dbfile` for each journal mode.
