# Refusing long orders to restore took a worker of 512 MB to 2.5 GB

Status: fixed
Area: overload
Severity: outage

**Found** by a developer (a model), with a test that floods each route. Each order had a name of 24 MB.

**Cause** The names were encoded again for the audit log, whole, and after the order's claim on memory had ended. The log keeps only the first KiB.

**Fix** They are cut first, as a query's are. The error for a body that can't be decoded, which may quote it, is cut too.

**Test** `TestNoAdministrativeBodyTakesAWorkerPastItsMemory`.
