# Each restart of a busy proxy failed a call of the `libsql` package

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it, with six stock clients on one tenant, behind nginx. No release had it.

**Cause.** [A stopping proxy](proxy-restart-strands-transaction.md) redirects the requests that it has held. libSQL's client in Rust follows no redirect, so it had an error in each of 11 restarts. Nothing was applied twice.

| Option | Outcome |
|---|---|
| Run such a client's held requests after the port has closed | Rejected on paper. Two `BEGIN`s would bring back the stall of 5 s |
| Never hold it | Rejected on paper. A queue of such clients for one write turn never drains |
| **For 20 s, hold only clients that are known to follow or to retry** | Chosen. Five restarts had no error. They took 2.8 to 6.5 s in place of 1.4 s, and the longest call was 0.6 s as before |

The guess goes by `Sec-Fetch-Mode`, the version header of `libsql-client-go` and the idempotency key. A wrong one costs time or an error, and never data.

**The test** is `TestAStoppingServerFirstRedirectsOnlyClientsThatFollow`.
