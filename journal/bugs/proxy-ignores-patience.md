# The proxy dropped `Paddock-Patience`

Status: fixed
Area: clients
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** An INSERT with a patience of 500 ms waited 7 s behind a transaction, and then applied.

**Cause.** The proxy copied only the token, the key and the stamp.

**Fix.** It reads the header as a worker does. That bounds the attempts, the pauses and the wait for a place together. A bad value is refused.

**Test.** `TestAClientsPatienceBoundsAllAttemptsTogether` in `clients/proxy`.
