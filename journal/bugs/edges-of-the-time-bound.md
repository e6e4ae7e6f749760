# Requests fail or run late at the edges of their 9 s

Status: fixed
Area: overload
Severity: refusal

Developers (models) noted these while checking the bounds on time:

- A request that is delayed on its way to the writer can pass 10 s, since the writer counts from its arrival.
- A report that has run for 8 s gets 504 when its writer dies, since [no time is left](../routing.md) to run it again.
- [The proxy](../proxy.md) gives 504 for running SQL if its worker was silent for half a second.
- A fork of the past took 11 s on a slow disk.

**Cause.** The first three have one. The 9 s leave out the time that SQL runs, and only the writer knew that time. The forwarding worker and the proxy had to guess.

**Fix.** Twice a second, long SQL reports how long it has run: to the worker that forwarded it, through a relay too, and on to the proxy. Reports come only while it makes progress, so a stalled read of storage earns nothing.

- The deadline moves by that time, so a hiccup ends no running SQL, and a request whose writer fails has the rest for the next. It gets the time of two attempts back at most, or SQL that ends its writer would go through them all.
- If probes show that a small request was delayed by over half a second, and it has not been reported to run, it gets 504 at 9.5 s. Its writer might still run it, so 503 would be a lie.

To the proxy the reports go as frames on a shared connection, and otherwise as interim responses. It asks for those in `Connection`, which gateways don't pass on: some take a 102 for the answer.

**Rejected.** Giving back all the time spent at a live writer needs no message, but a request that had waited 8 s would then wait 9 more. Giving up every request that isn't reported to run would end those that rightly wait for memory.

**What is not changed.** A fork's time grows with the history that it reads, and [the guarantees](../../docs/internals/promises.md#where-availability-ends) have never bounded it. Behind a gateway the proxy gets no reports for cursors and large pipelines,
and guesses as before. A request that is delayed on its way to a standby during a failover, which takes two faults, may not be noticed.

**Cost.** Two small messages a second for each long request, and nothing for the others.

**Tests.** `TestAReportOutlivesItsWriterHoweverLongItHasRun` in `e2e`, through a worker and both ways through the proxy. `TestAReportIsSentAgainWhenItsWriterFailsAfterTheHold` in `router`,
`TestARequestThatWasDelayedOnItsWayEndsInTime` in `routing`, and `TestSQLThatIsReportedToRunOutlastsItsWorkersHiccups` in `picker`. The delayed request was shown only on a fake clock.
