# A quoted name of a missing column was read as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). drizzle-kit's rebuild for a renamed column says `SELECT "full_name" FROM users` before that column exists. `dry-run` and `add` succeeded, and every tenant's names became the word `full_name`. On a tenant that lacked a column, Kysely's `delete … where "deleted_at" is not null` took every row. A libSQL file refuses both. 0.2.0 had it.

**Cause** SQLite's old rule, that a word in double quotes is a string if it names no column, was on for the sake of imported schemas.

**Fix** A hook where SQLite applies that rule (`core/quotes.go`) lets it stand only for what the schema holds. SQLite already marks the expressions of stored views and triggers, so one statement can be strict in its own text and lenient in a view's, also when SQLite prepares it again by itself. The exceptions:

- `VACUUM`, `ALTER TABLE` and a dump's definitions, which compile stored SQL again.
- In 0.3.0, migrations that an earlier release had stored. [Those are now strict too](old-migration-reads-name-as-text.md).

Rejected:

- SQLite's options off. Stored views and triggers would fail at each use.
- Trying again with them on. A statement with a wrong name and such a view would pass.

**Wrong guess** That `DROP COLUMN` refuses to turn a view's `"name"` into text. SQLite turns its options off for that check, but on again before it resolves views and triggers. A second hook covered that, until SQLite 3.55 did.

**Cost** Programs that write strings in double quotes fail, with a message that says what to do. Dropping or renaming any column fails while a view or trigger has such a string where SQLite's own rewriting misses it. Of 47 forms tried, that was `SET (a) = ("x")`, an `ON` in a trigger's `UPDATE … FROM`, and a subquery's column that is named by its string.

**Left** at first: [new views, triggers and columns](new-trigger-reads-name-as-text.md).

**Test** `quotes_test.go` in `internal/worker/engine`.
