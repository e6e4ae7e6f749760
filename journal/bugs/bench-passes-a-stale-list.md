# The application's benchmark took a stale list of lines for a right one

Status: fixed
Area: tests
Severity: minor

**Found** by the benchmark's author, and fixed by an independent tester (a model). A list of an account's latest lines from 1,000 postings ago passed its check.

**Cause** The check asked only whether each line belonged to the account.

**Fix** The list must have the latest posting that was acknowledged before the read, unless a page of others may have followed it. [The method](../benchmark-method.md#checking-reads-while-others-write) says why PostgreSQL is excused.

**Test** `TestAStaleListIsNoticed`, and `TestMustListNamesOnlyWhatARightListHas` against false alarms.
