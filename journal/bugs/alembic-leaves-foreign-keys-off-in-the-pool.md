# The manual's `env.py` for Alembic leaves foreign keys off for the application's requests

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). After a migration in the application's own process, a `DELETE` didn't cascade.

**Cause.** It returned its connection to the pool with keys off.

**Fix.** It detaches the connection from the pool first. The rebuild on PHP's page now turns keys on again after an error too. `TestEngineForLeavesNothingBehindInItsPool` shows it.
