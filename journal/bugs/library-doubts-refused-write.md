# The SQLite library called a refused write's outcome unknown

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it by inserting a blob of 40 MB from Python. No release had it.

**Symptom** Inside a transaction, a write of over `request_bytes` got "OUTCOME_UNKNOWN: the statement may or may not have been applied", which hid the limit. Python's `sqlite3` puts every write in a transaction.

**Cause** The server says that it has rolled the transaction back in an answer with status 200, and the library took any such refusal for one that may have come after a commit.

**Fix** A write can't commit the transaction that it is in. So if the server says that this is lost, the library passes on the server's message. The connection still ends.

**Test** `TestATooLargeStatementInATransactionLeavesNoDoubt` fails without the fix.
