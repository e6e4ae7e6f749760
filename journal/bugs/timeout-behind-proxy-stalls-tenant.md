# A queued `BEGIN` that times out behind the proxy stops its tenant's writes for 5 s

Status: open
Area: transactions
Severity: outage

- Symptom: A tenant's writes wait for 5 s, though no client has a transaction open
- Trigger: A client hangs up on the proxy while its `BEGIN` waits for the write turn, which comes free within half a second
- Remedy: Give transactions a deadline that is longer than their wait for the turn

**Found** by an independent tester (a model).

**Cause** The writer drops a new stream whose client has gone, but its client is the proxy. That notices a hang-up only at its next poll, and closes no stream.

**Not tried yet** The proxy could close the stream of an answer whose client has gone. But a resend through another proxy may have been given that same stream, and would then lose its transaction.

**Test** The case of this name in `openbugs`.
