# A long `UPDATE` that SQLite has refused keeps the write turn for minutes

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model). An invalid `UPDATE` of 9.5 MB that repeated `IS DISTINCT FROM` got no answer, and kept a core and the write turn after its client had hung up.

**Cause.** After SQLite's refusal, `ParseLimited` looked for a `LIMIT`, and copied the whole `SET` clause again for each `DISTINCT FROM`. No limit on time reaches that code.

**Fix.** It slices the text, and copies nothing until it has found a `LIMIT`. `TestLookingForALimitCopiesNothing` shows it.
