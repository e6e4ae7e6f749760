# `max()` over a sorted CTE that was used twice gave its last stored row

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), in the log of SQLite's trunk. 3.54.1 and 3.55.0 both have it.

**Cause** One user of the CTE stored its rows without their `ORDER BY`, and the other took them for sorted.

**Fix** A CTE with several users keeps its order. See `core/corrections.go`.

**Test** `TestBugsOfSQLiteAreMended`.
