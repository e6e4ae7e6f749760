# A revoked token opened WebSockets, and got its tenant's real ones closed

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** After `tenant revoke`, the old token still got `hello_ok`, and stored 128 MiB of SQL. That was the tenant's share, so the new token's sockets were closed. Unfinished uploads filled its share of a worker in the same way.

**Cause.** Only the writer compares a token's id and epoch with the tenant's, and a `hello` or a body reaches no writer before it takes memory.

**Fix.** A `hello` now asks, by `Tenants.CheckGrant`: the head of a cold tenant, or else its writer. A socket's share is named by the tenant's id and epoch, so what older tokens hold is never part of it.
An upload asks too, once it is over 64 KiB, has lasted 5 s, or is one of over 16 on its worker. It relies on the answer for 5 s.

If there is no answer within 0.5 s, the token passes this check, and the writer still judges each request. Refusing instead would have closed an open tenant to new sockets whenever storage is down.
Naming the shares by epoch, with no question asked, wasn't enough: a revoked token could still take half of the node's memory for sockets.

**Cost.** A `hello` with a tenant's token takes one read of a head, and one call to the writer if there is one.

**Test.** `TestARevokedTokenOpensNoSocketAndFetchesNoRows`.
