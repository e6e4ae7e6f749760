# Deno could begin no transaction with `@tursodatabase/serverless`

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model), before any release had it. Deno 2.8 was refused even at the address of `paddock dev`.

**Cause** It sends no `Connection` header, and so looked like nginx with the worker's name as the `Host`.

**Fix** Deno writes `host` after its other headers, and gateways write it first. A request in that form with Deno's `User-Agent` counts as direct.

**Test** `TestATransactionGetsAURLOnlyIfTheClientsIsKnown`.
