# The import of a tenant's own dump had amounts that were a cent off

Status: fixed
Area: imports
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A ledger from SQLite 3.40 had a generated `round(net * 0.19, 2)`. Its tenant had 2.76, and the import of its `.dump` had 2.75.

**Cause.** A dump has no generated values, and said nothing of the dialect in which they are computed.

**Fix.** The dump declares its dialect with `PRAGMA paddock_dialect`, which SQLite ignores. An import adopts it. A tenant that exists can't change its dialect, so there the PRAGMA fails unless the two agree. Another program's dump [must declare it too](foreign-dump-loses-rounding.md), where that matters.

That wasn't enough: rows may have been stored by an SQLite that rounded otherwise than the file's last writer. No `INSERT` can set a generated column, so the shell computes each stored one again, and fails if any row differs. That costs one more scan for each such column.

**Test.** `TestADumpKeepsItsTenantsRounding` in `e2e`.
