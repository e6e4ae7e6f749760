# A large tenant's export gets no mark, so its import reads another default

Status: fixed
Area: imports
Severity: wrong

An independent tester (a model) found it while reviewing [the fix that marks exports](restored-cluster-alters-added-column.md). It was never released.
A tenant of 0.4.0 had 150,000 rows, an added column with `TEXT DEFAULT 0.00`, and indexes on other columns. Its rows read `'0.0'`, but those of its export read `'0.00'` in another cluster.

**Cause** An export gives up choosing its mark after 2 s, since only an index takes that long, and an index goes along as evidence. But every plain index of the table was checked, and those on other columns are no evidence.

**Fix** Only an index that holds a column with an unsteady default is a witness. So this export checks nothing, and a mend or an import skips two checks of that table too.

**What it leaves** From reading, a large table with two such columns, of which only the other has an index, can still go unmarked. That is [the same result as an export by 0.4.0](earlier-import-keeps-altered-default.md).

**Test** `TestOnlyAnIndexThatHoldsADefaultIsAWitnessOfIt`, and the tester's script on real processes.
