# Statements on a view filled the worker's memory with other statements' names

Status: fixed
Area: overload
Severity: outage

**Found by** an independent tester (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** A tenant sent 300 queries on missing tables with names of 8 KB, and 300 on a view. The worker's heap grew by 350 MB that no budget counted, and with the square of the requests.
With ordinary names the harm was that a statement on a view served fewer tenants than it could.

**Cause.** SQLite works out a view's columns once, so a later statement may not look up the tables behind it. Such a statement was therefore taken to need every name that anyone had looked up, and kept a copy of them.

**Fix.** Views forget their columns after each shared compilation, so each statement looks up what it needs. Names that don't exist are no longer remembered.

**Test.** `TestAStatementOnAViewDoesNotDependOnOtherStatementsNames`.
