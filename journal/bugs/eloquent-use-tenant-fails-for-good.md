# `useTenant` fails for good once a connection has ended inside a transaction

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). After one failover, a worker served no tenant again. No release had this.

**Cause.** `ROLLBACK` fails on a connection that has ended, and Eloquent then goes on counting its transaction. `useTenant` refuses inside one.

**Fix.** The manual's connection takes that failure for the transaction's end. `TestUseTenantReplacesAConnectionThatHasEnded` shows it.
