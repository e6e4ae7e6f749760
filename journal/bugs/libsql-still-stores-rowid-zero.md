# last_insert_rowid() is still 0 on a new stream that stays open

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it, in [the fix for a closing stream](lone-last-insert-rowid-is-zero.md). After an insert in an earlier call, the function gave 0 in `get()` of the `libsql` package,
as the first statement of an interactive transaction, and behind an `UPDATE` in a batch. `changes()` gave 0 in any statement that the package had prepared.

**Cause** Each has a new stream, which knows nothing of that insert. We had spared streams that stay open, since they look like new connections, on which 0 is right.

**The fix** The functions themselves fail with `SQLITE_MISUSE` where they would give 0 on any stream that has run no `INSERT`, or for `changes()` no write. That replaces the guard which read the statement's text.
So it covers views and defaults, and spares a call that is never evaluated, or that follows the statement's own first row. Migrations are exempt, and so is `changes()` in a trigger, which counts that trigger's steps.
A write of no rows leaves a true 0. The baton says so in two spare bits, which 0.4.0 passes on.

**Cost** It differs from a new connection of SQLite. A program that asks for both counts after every write fails after an `UPDATE`, as does a trigger that uses the rowid with no insert before it.
A write of no rows on a writer of 0.4.0 doesn't count once the tenant has moved to this release.

**Test** `TestAnOpenStreamCannotAskAboutTheWriteOfAnother`. The comparison with plain SQLite now demands the refusal just there.
