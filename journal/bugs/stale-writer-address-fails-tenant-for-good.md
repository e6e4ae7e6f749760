# A tenant fails for good once its former writer's address belongs to another cluster

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it. Every request through the proxy got 401, though all workers served the tenant.

**Cause.** The proxy, the Go client and paddock-fetch change their note of a writer only after a success, and took a refusal from that address as final.

**Fix.** If an address that only an answer has named says `UNAUTHORIZED` or `TENANT_NOT_FOUND`, or doesn't answer as Paddock would, the request goes to a given worker, with the same key. A success there replaces the note. An upload can't be sent again, so it fails, and the proxy drops the note. Other refusals stay final, since a stranger doesn't get far enough to give them.

**Cost and limits.** A true refusal of those kinds takes a second request. If no given worker is fit, the first refusal stands. The stranger still sees the token and the SQL until the note is replaced; TLS with the cluster's own authority prevents that.

**Test.** `TestAFormerWritersAddressGivesNoFinalRefusal`, and "takes no refusal from a former writer's address for final" in `clients/js`.
