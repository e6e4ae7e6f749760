# A request whose token or tenant had ended stayed on a cut-off worker for 9 s

Status: fixed
Area: clients
Severity: minor

**Found** by an independent tester (a model), with `paddock verify --proxy --concurrent --roles worker --shortest-fault 33s`, seed 812308936. Three requests of 246,126 got 503 after 9 s, while one worker was cut off.
Each time, the tenant had been deleted or the token revoked within 0.4 s of the request. Release 0.3.0 has the same code.

**Cause** The proxy and the Go client leave a worker once another reaches the request's tenant and it doesn't. They ask with the request's own token, and counted only an answer from the writer.
The other workers said 401 or 404, so the comparison took the tenant to be down for everyone.

**Fix** Those two refusals count as answers, from either worker. The request then leaves, and gets 504 with the refusal's message, as does any request whose tenant ends while an attempt is in doubt.
They don't count as service, since a cut-off worker can tell by itself that a token has expired.

| Rejected | Why |
|---|---|
| Count a refusal only from the other worker | A long query on a sound worker would be given up when its token expired |
| Let the verifier excuse the 503 | It was true, but 9 s late |

**Test** `TestARequestLeavesACutOffWorkerThoughItsTenantOrTokenHasEnded` in `internal/clients/delivery`.
