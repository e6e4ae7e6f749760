# A session whose `BEGIN` fails inside a nested transaction commits the rest

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The proxy restarted at the first of two entries, whose error was caught, and the second committed alone.

**Cause.** SQLAlchemy's session connects and begins only at its first statement. If either fails, it tries afresh at the next.

**Fix.** With the manual's `engine_for`, connecting sends nothing, and the error of a `BEGIN` is kept for each statement of that transaction and for its commit. `TestEachFrameworkBearsAFaultAtEachRequest` shows it, in the style `unread`.
