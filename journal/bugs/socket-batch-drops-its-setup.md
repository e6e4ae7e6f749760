# Over WebSocket, a batch that ends with a temporary table or a PRAGMA loses it without an error

Status: fixed
Area: transactions
Severity: wrong

Its author had noted it, and an independent tester (a model) showed it by running the same calls over HTTP and WebSocket. No release had it.

**How it showed.** `batch([..., "CREATE TEMP TABLE p(id)"])` succeeded, and the next `INSERT INTO p` went to the real table. Over HTTP the batch gets `SQLITE_MISUSE`.

**Cause.** The writer's guard needs the close in the same pipeline, and `batch()` sends that only after its answer.

**Fix.** A stream's first batch takes a close along if it ends with such a statement, `COMMIT` and `ROLLBACK`. A client that wrote that form itself, and goes on, gets `STREAM_EXPIRED`. So the guess can refuse, but can't change data.

**What is left.** `migrate()` ends with a PRAGMA of its own, and isn't recognised.

**Test.** "a call that its own end would undo is refused, over WebSocket", in `clients/js`.
