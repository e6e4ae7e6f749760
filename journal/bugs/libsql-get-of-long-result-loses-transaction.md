# A cursor that is closed early loses its transaction

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent tester (a model).

With the `libsql` package, `get()` of a query with 20,000 rows made the transaction's next statement fail with `STREAM_EXPIRED`, every time.

**Cause** `get()` reads one row and drops the connection. The writer then abandoned the stream, though the query only read, and the client had the baton.

**Fix** Once the baton has left, the reader's going fails only the query. If the rest of the cursor has a `BEGIN`, `COMMIT` or `ROLLBACK`, the stream is abandoned as before.
That alone still lost 3 of 80 transactions that came through another worker, whose hang-up cancels the request. So once a cursor's first part has left,
a hang-up interrupts only its query. We first let that run on to its next part, and a second independent tester (a model) showed that 16 abandoned reports then stopped a tenant's reads.
The transaction of a client that has died in mid-cursor now waits for its idle limit, like any other.

**Test** `TestACursorThatIsClosedEarlyKeepsItsTransaction`.
