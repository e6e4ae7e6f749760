# The shell refused to dump a generated column that was sound

Status: fixed
Area: imports
Severity: refusal

**Found by** an independent tester (a model), before the release.

**How it showed.** `.dump` said that loading would change a stored generated column, though it wouldn't have. The tester's script was lost. We found two such cases: an integer beyond 2^53 in a `REAL` column, and an expression with a text in double quotes.

**Cause.** [The check](dump-changes-rounded-amounts.md) runs the column's expression in a query. A comparison doesn't round an integer to a float as the column did, and a query may not have texts in double quotes, as an imported schema may.

**Fix.** A float is also compared with the expression as a float, and such texts get single quotes. A column whose expression now fails, such as a decimal function of `'1,5'`, still needs an export.

**Test.** `TestADumpTakesEverySoundGeneratedColumn` in `e2e`, which tries 10 expressions in 6 types on 10 values.
