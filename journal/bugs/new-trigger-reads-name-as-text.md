# A new trigger, view or column read a missing column's quoted name as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A trigger with `SET name = "full_name"` stored that word in every row. Views and `ADD COLUMN` did likewise. Local libSQL says "no such column" when such a trigger runs.

**Cause** [Stored definitions keep SQLite's old rule](quoted-name-becomes-text.md), for the sake of old schemas. SQLite looks up no name when it stores a view or a trigger, so a new one was old by the time anything looked.

**Fix** Before such a statement runs, each of its parts that has double quotes is compiled as a statement of its own (`alter/quotes.go`): a view's `SELECT`, a trigger's `WHEN` and statements with `NULL` for `new.x`, and a column's expressions.
There the text is strict, and the stored views and triggers that it uses stay lenient. A part that can't be compiled yet is stored with backquotes, so it fails when it runs, as in libSQL. Dumps and imports aren't checked.

| Rejected | Why |
|---|---|
| Store every new definition with backquotes | It is exactly libSQL's behaviour, and survives a table's rebuild. But tools compare the stored text with their own, and a migration with a broken trigger would succeed on every tenant |
| SQLite's own check of a definition, which `ALTER TABLE` uses | It marks the new text as stored, so it can't be strict there and lenient in an old view |
| Create it with backquotes in a savepoint, compile a use, and roll back | Each rollback parses the whole schema again, so making n triggers takes n² |

**Cost** A view or trigger that names a column in double quotes must come after that column. A tool that copies an old trigger with strings in double quotes fails, until those are mended.

A definition that outlives its table is [a bug of its own](lost-table-turns-name-into-text.md).

**Test** `TestANewDefinitionReadsNoNameAsText` and the two after it, in `internal/worker/engine`.
