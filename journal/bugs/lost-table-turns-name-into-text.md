# A view or a trigger that outlived its table or column read the name as text

Status: fixed
Area: sql
Severity: wrong

**Found** in part by the author of [the strict rule for new definitions](new-trigger-reads-name-as-text.md), and the rest by an independent tester (a model). After each of these, a view's `SELECT "name"` gave the word:

- Requests dropped a table or a view, or renamed it under `legacy_alter_table`, and made it again without the column. Or one migration dropped it and the next made it.
- `DROP COLUMN` under `legacy_alter_table`, where SQLite checks no view.
- A migration renamed the table before it dropped it, or had made the view itself.
- A temporary table hid the real one while the view was created.

**Cause** Once the table is gone, nothing tells a name from an old string. Only single migrations were watched, only for drops, and by the definition's text.

**Fix** Every statement that takes something away is watched (`alter/names.go`). It is the last moment at which a definition can be seen to hold only names. If one has become a string, the statement fails.
If the table is missing, the definition is stored with backquotes, as a new one would be. Only those that have the table's name, or that of a view on it, are compiled.

| Rejected | Why |
|---|---|
| Refuse the later `CREATE TABLE` | It would refuse the rebuild of every table under a view with an old string |
| Drop the definition and make it again | That drops a view's triggers, and changes the order in which a table's fire |
| A list of the strict definitions | Exports would lose it, or show a table of ours |

**Cost** The stored text changes until the table is back. [At first it did so for good](backquotes-rename-a-views-columns.md). A rebuild within one migration changes nothing.

**A wrong guess** The first version changed the schema after a migration's last statement, and so kept the lock on new rowids. The tenant's next `INSERT` waited 5 s and failed. The new test showed it.

**Left** A definition that has an old string keeps SQLite's old rule for all its words.

**Test** `TestATableThatIsMadeAgainTurnsNoStoredNameIntoText`, and the others in `internal/worker/engine/quotes_test.go`.
