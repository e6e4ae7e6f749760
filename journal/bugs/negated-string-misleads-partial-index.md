# A partial index with a negated string in its condition serves a query that it shouldn't

Status: open
Area: sql
Severity: wrong

- Symptom: A query through a partial index misses rows
- Trigger: The index's condition negates a number in quotes, as `k = -'2.0'` does
- Remedy: Write the number without quotes

An independent tester (a model) found it in about 126,000 generated queries, while reviewing [a fix to kept plans](reused-plan-takes-integer-for-float.md). Eight were wrong.
A text column has an index with `WHERE k = -'2.0'`, which holds the rows with `'-2.0'`. A query with `k = -2` uses that index, and misses the rows with `'-2'`.

**Cause** SQLite's compiler folds `-'2.0'` to the integer -2 when it compares a condition with an argument, but computes the float -2.0 when it fills the index. Plain SQLite gives the same wrong answer for a parameter.
Paddock also gives it for a literal, since it shares statements by turning their literals into parameters.

**Not tried** The fault is in SQLite, whose version stays as it is until its effect on stored data has been tested. Paddock's hook sees only the folded value, and not that it came from a string.

**Test** The expected failure [`negated_string_misleads_partial_index.py`](../../openbugs/cases/negated_string_misleads_partial_index.py).
