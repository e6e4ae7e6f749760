# Over WebSocket, a batch that ends with a temporary table or a PRAGMA loses it without an error

Status: fixed
Area: transactions
Severity: wrong

Its author had noted it, and an independent tester (a model) showed it by running the same calls over HTTP and WebSocket. No release had it.

**How it showed.** `batch([..., "CREATE TEMP TABLE p(id)"])` succeeded, and the next `INSERT INTO p` went to the real table. Over HTTP the batch gets `SQLITE_MISUSE`.

**Cause.** The writer's guard needs the close in the same pipeline, and `batch()` sends that only after its answer.

**Fix.** The first fix recognised the form of `batch()`, and so missed `migrate()`, which ends with a PRAGMA of its own. Now the writer judges [every stream's first request](../websocket.md#what-http-gave-for-free) as if a close followed.

**Test.** "a call that its own end would undo is refused, over WebSocket", in `clients/js`.
