# A large tenant's export gets no mark, so its import reads another default

Status: fixed
Area: imports
Severity: wrong

An independent tester (a model) found it while reviewing [the fix that marks exports](restored-cluster-alters-added-column.md). It was never released.
A tenant of 0.4.0 had 150,000 rows, an added column with `TEXT DEFAULT 0.00`, and indexes on other columns. Its rows read `'0.0'`, but those of its export read `'0.00'` in another cluster.

**Cause** An export gives up choosing its mark after 2 s, since only an index takes that long, and an index goes along as evidence. But every plain index of the table was checked, and those on other columns are no evidence.

**Fix** Only an index that holds a column whose default the two readings may give differently is a witness. So this export checks nothing, and a mend or an import skips two checks of that table too.

**A wrong first try** We first took any column with an unsteady default. The tester then showed the bug again, with an index on a `REAL DEFAULT 0.19`.

**What it leaves** From reading, a large table can still go unmarked if its indexed column could read differently, but no row happens to. That is [the same result as an export by 0.4.0](earlier-import-keeps-altered-default.md).

**Test** `TestOnlyAnIndexThatHoldsADefaultIsAWitnessOfIt`, and the tester's script on real processes.
