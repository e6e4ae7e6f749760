# A statement that is slow to compile can't be stopped, and keeps its tenant's write turn

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "SQL 30 s (`SQL_TIMEOUT`)" "a client's hang-up interrupts its SQL in about a second"

**How it showed.** With `sql_time_ms` of 1000, a tenant sends an ORM's bulk update: `UPDATE prices SET cents = CASE id WHEN 0 THEN 0... END`, with 200,000 branches, in 4.7 MB. No answer comes. After the client has hung up and the operator has cancelled, the tenant's INSERT still gets 429, and a move hangs. 3 runs of 3. The time is quadratic (4 s for 40,000 branches), so 32 MiB would take over an hour. The control is slow to run instead, and gets `SQL_TIMEOUT` after 1 s.

**Cause.** Only `step` is on the leash (internal/worker/engine/sqlite/leash.go). `Prepare` (sqlite/stmt.go) is not, and SQLite calls no progress handler while it factors out constants. `Drain` then waits for the turn without a limit (engine/database.go).

**Of the same kind.** `describe`, a read-only token's SELECT (16 at once, each on a core), and views or triggers with such a body. Also `exec` and `query` (sqlite/conn.go, 197).

**Fix.** Compiling, and the engine's own SQL, are on the leash. The watchdog no longer has a limit of its own. It holds a connection that has stayed in one call for a second, and asks its request whether the time is up, or it was cancelled, evicted or hung up on. So such a call ends one to two seconds late at most.

**Test.** `TestCompilingCanBeStopped`.
