# A fork that was made in time waits past 10 s for its examination

Status: fixed
Area: tenants
Severity: minor

**Found** by CI on a machine of two cores, where `TestEveryFaultOnEveryRole` had a fork at a time that took 10.023 s. The manual allows a fork that long, but the verifier doesn't under one fault.

**The wrong guess** was that it had waited for the worker whose fsync failed meanwhile. The tenant's writer was another, and stayed.
Two trials shared the two cores, and a plain read took 120 to 300 ms in most seconds. A fork is a long chain of such calls. Later in that run, a fork of the same tenant took 0.2 s.

That run doesn't show the fork's phases, so we timed 42 forks in two trials on two cores. Their median was about 1.3 s and the longest took 4.2 s.
The longest phase, at up to 2.3 s, came when the copy already existed: waking it, to learn whether it is held for a migration. Putting away the name's deleted tenant took up to 1.3 s.

**Fix.** That examination was always given up after 3 s, and then left to the tenant's first request. In a fork, an import or an undelete that is still on time, it now also ends 9 s after the call began.
That goes only for a tenant that counts as held meanwhile. One with no count keeps the full wait, since [a rollback would miss it](roll-back-misses-template-tenants.md).
The other phases are as before, so a cluster that is starved enough can still take over 10 s.

That run's writes of 5 s were [the documented wait](../../docs/internals/promises.md) behind a transaction whose client had lost its worker. We traced five of the six stalls to such a transaction.

**The test** is `TestExaminingANewTenantMakesNoCallLate`.
