# `PRAGMA table_list` was refused to a narrow token

Status: fixed
Area: access
Severity: refusal

**Found by** an independent reviewer (a model), before any release had it.

**The promise.** "Every token can read the schema itself" (docs/tenants/rights.md).

**How it showed.** In a tenant with a view or a virtual table that the token couldn't read, the PRAGMA and its function failed with `the token lacks the right read`.

**Cause.** To count their columns, SQLite prepares a `SELECT` from each, and never runs it. That counted as the sender's.

**Fix.** Whatever SQLite prepares for itself counts as its own, as a virtual table's statements already did (`preparePlainly`). The sender's statement still counts when SQLite prepares it again.

**Test.** `TestAStatementNeedsJustItsRights`.
