# An index stays wrong if a mend can't show that it is

Status: open
Area: sql
Severity: wrong

**Found** by the developer (a model) who narrowed the [mend](../dialects.md).

An index that another SQLite computed otherwise may stay wrong with no warning, so that lookups miss rows. By the code, that happens in these cases:

- SQLite's check of its table fails, as on a virtual column with malformed JSON, and only the index's order is wrong, or its own expression fails.
- An index of its table uses `LIKE`, and was written with both settings of `case_sensitive_like`. That mismatch hides later ones.
- It uses `LIKE` itself, and the application turns that PRAGMA on. It is rebuilt with the PRAGMA off, as in 0.4.0.

**Why it stays open** Rebuilding on suspicion [harmed sound tenants](mend-drops-sound-unique-constraint.md), and a database doesn't record its application's PRAGMAs. Run `REINDEX` on a stream that has them.

**Test** None. It takes another SQLite to write such an index.
