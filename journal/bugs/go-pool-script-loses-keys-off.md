# The Go driver's pool loses a foreign_keys=OFF that came in a script

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it, in [the fix for that pool](go-pool-loses-keys-off-and-cascades.md). A script turned keys off, a timeout made the pool replace its connection, and a `REPLACE` then deleted the child rows.

**Cause** Our client's script had the very bytes of `@tursodatabase/serverless`. That has no pool, so [its close ends its note](closed-connection-leaves-cascades-refused.md).

**The fix** Our client spells the request otherwise. Programs that were built with the Go client of 0.4.0 keep the bug until they are built anew.

**Test** `TestASessionsPragmaShowsThatItKeepsItsStreamAndMayHaveAPool`.
