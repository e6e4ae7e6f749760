# After a transaction that wrote only to a temporary table, a stream answers from the old schema

Status: open

**Found by** an independent tester (a model).

**The promise.** "A request sees every write acknowledged before it was sent."

**How it showed.** With no fault, in every run. A stream with a temporary table sends `BEGIN`, and writes only to that table. Another stream changes the schema, and is acknowledged. The first commits. Then, outside any transaction:

- `describe` gives the old columns, and `PRAGMA foreign_key_list` and `index_info` lack the new key and index;
- `CREATE INDEX` of a dropped name says that it "already exists", and adding a dropped column that it is a duplicate;
- an `INSERT` into a view that has just got its trigger says "cannot modify".

That lasts until one of the stream's statements reads the main database. 0.2.0 answers all of these rightly.

**Cause.** The fix of [the temporary full-text table](temp-full-text-table-forgets-rows.md). In `useSchema` (internal/worker/engine/sqlite/parse.go), the case `c.whole && c.db.HasWritten()` notes the new schema as the connection's, and leaves the rest to SQLite's check of the cookie. SQLite makes that check only when a statement runs on the main database. Every later attach then finds the sum and the cookie equal.

**What would be right.** The connection reads the new schema before it compiles, at the latest once the transaction has ended.

**Test.** None yet.
