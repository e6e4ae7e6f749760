# Withdrawing a failed first migration let the later ones run twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant had been filled with plain SQL. The first migration failed with "already exists", the operator withdrew it, and the second turned 700 cents into 70,000. So it did if the first file had only a PRAGMA.

**Cause.** The [sign](../first-migrations.md) went only by the tables in the present SQL of the first migration.

**Fix.** It goes by those that the migrations begin by creating, and an amendment keeps their names in the plan.

**Test.** `TestAFirstStepThatDoesNothingHidesNoDoubt`.

Since 0.6.0 any amendment of the first migration puts every tenant with tables in doubt, unless `--has none` has spoken for them. The test is now `TestAPlanOfAnEarlierReleaseDoubtsTablesOnceItsFirstStepMayRunTwice`.
