# The manual both refused UTF-16 databases and described them

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model), by reading.

**Cause** docs/applications/sql.md was older than the refusal.

**Fix** It no longer speaks of them.

**Test** None: the program was right, and `sqlitefile`'s tests show the refusal.
