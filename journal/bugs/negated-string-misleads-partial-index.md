# A partial index with a negated string in its condition serves a query that it shouldn't

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it in about 126,000 generated queries, while reviewing [a fix to kept plans](reused-plan-takes-integer-for-float.md). Eight were wrong.
A text column has an index with `WHERE k = -'2.0'`, which holds the rows with `'-2.0'`. A query with `k = -2` uses that index, and misses the rows with `'-2'`.

**Cause** SQLite's compiler folds `-'2.0'` to the integer -2 when it compares a condition with an argument, but computes the float -2.0 when it fills the index. Plain SQLite gives the same wrong answer for a parameter.
Paddock also gives it for a literal, since it shares statements by turning their literals into parameters.

**Fix** The compiler compares an argument only with a plain literal of the condition, or a number with a sign. That is one more hook in the generator, `valueOfLiteral`. An argument matches no other constant, so such a query does without the index.
It needs no level, since it changes only plans.

**Test** `TestAPartialIndexServesOnlyTheValueThatItsConditionComputes` compares 1,056 queries with a scan. Nine were wrong before, two of them by a `CAST`. `TestAnArgumentStillMatchesAPlainLiteralOfAPartialIndex` shows that ordinary indexes still serve.
