# A cursor that is closed early loses its transaction

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent tester (a model).

With the `libsql` package, `get()` of a query with 20,000 rows made the transaction's next statement fail with `STREAM_EXPIRED`, every time.

**Cause** `get()` reads one row and drops the connection. The writer then abandoned the stream, though the query only read, and the client had the baton.

**Fix** Once the baton has left, the reader's going fails only the query. If the rest of the cursor has a `BEGIN`, `COMMIT` or `ROLLBACK`, the stream is abandoned as before.
The transaction of a client that has died in mid-cursor now waits for its idle limit, like any other.

**Test** `TestACursorThatIsClosedEarlyKeepsItsTransaction`.
