# A forked child kept a result that its parent had dropped

Status: fixed
Area: clients
Severity: refusal

It was a lead from reading, which took it to cost only a cursor on the server. An independent tester (a model) tried it from Python. No release had it.

**Symptom** A program read part of a result of over `result_bytes` through the SQLite library, forked, and closed the result. If that was in a transaction, its next statement waited for 9 s, and the transaction was lost.

**Cause** The library stops a cursor by closing its socket. The child had a copy of that, even if it never used SQLite, so the server saw nothing. It kept the stream for the cursor.

**Fix** Whenever the library gives up an answer that hasn't ended, it resets the connection, which acts on every copy.

**Test** `TestPythonsOwnModule` fails without the fix.
