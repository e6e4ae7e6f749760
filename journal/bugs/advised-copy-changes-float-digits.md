# Following the advice to copy a file changed how its floats are spelled

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model). A file from SQLite 3.54 had a `-wal`, so the command advised `VACUUM INTO`. Debian's `sqlite3` 3.40 made the copy, the tenant got 15 digits, and a number in a `TEXT` column was no longer found.

**Cause** The advice named the digits only if they were 15, as if `sqlite3` were always the newer one.

**Fix** It always names them, and the manual tells of both directions.

**Test** `TestRefusalsNameTheCause`.
