# In the Go client, `$2` before `$1` swapped their arguments

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), who noted it as an oddity. `UPDATE t SET a = $2 WHERE id = $1` wrote the id into the row that the value named, with no error.

**Cause** To SQLite `$2` is a name, and names are numbered as they appear. Go code that was written for other drivers expects the number to count.

**Options** Binding by number would silently change what a program does that relies on SQLite's rule. Refusing in the writer would make Paddock differ from SQLite for every stock client.

**Fix** The Go client refuses such a statement before it sends it, and says to write `?2`. It reads only SQL that has a `$` and several arguments. Stock clients get what SQLite gives.

**Tests** `TestMisnumbered`, and `TestGoClient` in `e2e`.
