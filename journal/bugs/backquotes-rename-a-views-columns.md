# A view's columns changed their names when its table was made again

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), before any release had it. A view had `length("name")` with no `AS`. After its table was dropped and made again, that column was called ``length(`name`)``, so an application
that read it by name got nothing, and a view that selected it failed. A view that was created before its table had the same fault. The stored text also differed for good from what a tool had written.

**Cause** [Backquotes keep a name from becoming a string](lost-table-turns-name-into-text.md) while its table is missing. They stayed, and SQLite names such a column after its text.

**Fix** A comment marks each word that Paddock has requoted. After a statement that creates or alters a table or a view, each marked definition that now compiles strictly gets its own text back, in the same commit.
Until then it can't be used, so nobody sees the other names. Those statements cost one more scan of `sqlite_schema`.

| Rejected | Why |
|---|---|
| Add `AS` with the old name | It needs a parser of result columns, subqueries' too, and the text would still differ |
| Give the view a list of columns | That freezes what `*` stands for |
| Turn all backquotes into double quotes | Drizzle writes backquotes itself |

**A wrong guess** That one pass would do. A view that names another's column compiles only once that other has its text back.

**Left** If a temporary table hides the real one, a new view keeps the marks until a connection without that table changes the schema.

**Test** `TestADefinitionHasItsOwnTextAgainOnceItsTableIsThere` in `internal/worker/engine`.
