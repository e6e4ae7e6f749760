# last_insert_rowid() is still 0 on a new stream that stays open

Status: open
Area: sql
Severity: wrong

An independent tester (a model) found it, in [the fix for a closing stream](lone-last-insert-rowid-is-zero.md). After an insert in an earlier call, the function gives 0 in `get()` of the `libsql` package,
as the first statement of an interactive transaction, and behind an `UPDATE` in a batch. `changes()` gives 0 in any statement that the package has prepared.

**Cause** Each has a new stream, which knows nothing of that insert.

**Why it is open** A stream that stays open looks like a new connection, on which 0 is right. To refuse that too would close this, at the cost of differing from SQLite. That was not tried, nor was telling the batch's `UPDATE` from an insert.

**To avoid it,** use the insert's own result, or `RETURNING`.
