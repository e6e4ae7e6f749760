# The shell's CSV printed NULL and the empty text alike

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), beside `sqlite3 -csv`.

**Cause** `encoding/csv` never quotes an empty field.

**Fix** The shell quotes fields itself.

**Test** `TestCSVTellsNullFromEmptyText`.
