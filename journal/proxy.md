# The proxy

## The problem

On separate machines a stock client pays three round trips for a commit (any worker, the writer, a standby), and the Go client two.
A bare program with the same messages showed the same gap, with twice the p99, so no tuning of the forwarding worker could close it. A stock
client also never retries: when its own worker is paused or cut off, it hangs for as long as that lasts.

## Options

| Option | Outcome |
|---|---|
| Send the writer's address as Hrana's `base_url`, or redirect | Rejected on paper. `@libsql/client` starts a new stream for each call, so it forgets the address. The serverless client keeps it for ever, even after that node has died. Node drops the token on a redirect to another port |
| A routing library for each language | Done for `retryingFetch`. It can't help clients that take no `fetch` |
| **A process beside the application, on the Go client's logic** | Chosen. The retries moved to `internal/clients/delivery`, and the HTTP server's plumbing to `internal/base/httpconn`, so the proxy itself is 370 lines |

## Latency

Five workers of 3 cores, three stores and a generator, all on machines of their own, 3 ms apart. `paddock bench --tenants 1000 --rate 2000`,
14 s a run, three rounds in turn. The proxy ran on the generator's machine.

| | p50, ms | p99, ms |
|---|---|---|
| Any worker | 8.3, 6.6, 7.2 | 17.7, 13.1, 16.9 |
| The Go client | 5.8, 6.0, 5.7 | 12.8, 40.5, 11.7 |
| The proxy | 5.7, 5.5, 6.5 | 12.9, 11.3, 15.5 |

The medians of the three are 5.8 and 12.8 for the Go client, and 5.7 and 12.9 for the proxy. Single runs differ by more than that.

## CPU

The goal was 100 µs a request at 2,000 a second. The first version took 340 to 500 µs on a busy 32-core machine. A fifth of its profile was
`futex`, and a third was Go's scheduler: a request passes three goroutines, and each hand-over woke a thread that found nothing to do.

| Threads | µs a request | Context switches |
|---|---|---|
| 32 | 338 | 3.0 |
| 2 | 268 | 2.1 |
| 1 | 194 | 0.8 |

A fixed single thread would cap a proxy that stands in for a load balancer, so `internal/base/threads` starts with one and doubles them when
they are 65% busy (now [80%](light-load.md#threads)). On the separate machines it then took 128, 130 and 137 µs. What is left is flat. The kernel has 42 to 50%, most of that in the two
sends, whose TCP processing and wake-ups count against the sender. fasthttp's parsing has 7%, allocation and collection 9%, and the watch on a
silent worker 4%. Request bodies aren't pooled, on purpose: `net/http` may still be reading one after an attempt was given up, and would then send
another tenant's bytes under this one's token.

## A worker that has lost only its cluster

The Go client left a worker that answered nothing, not even `/healthz`. A worker that is cut off from its peers, but not from its clients, passes
that check, and holds a request for 9 s.

- **Check `/readyz` instead.** A draining or slow worker fails it too while it rightly runs a long report, and a worker that is cut off from everyone has no witness to tell it so.
- **Hedge the request.** Reads have no receipt, so every slow read would run twice.
- **Ask both for the tenant.** Chosen. After 750 ms in which a worker has answered health checks but served nothing, one empty pipeline for the waiting
  request's tenant goes through it, and one through another worker. If only the other gets through, the worker is left and avoided for 5 s. If the tenant is down
  for both, nobody is blamed.

The first version compared whenever a request was slow. Two of the client's older tests caught that it added requests when every worker was slow, which is
when they hurt most. It now compares only a worker whose health checks pass.

On the separate machines, at 2,000 a second, one run each, with no error and right books:

| One worker's machine, for 8 s | Longest wait, s |
|---|---|
| Paused | 1.55 |
| Cut off from everything | 1.65 |
| Cut off from the cluster, but not from the proxy | 1.80 |
| Loses power | 1.07 |

## What the checker found

`paddock verify --proxy` excuses no request for a worker's fault. Its second run failed on safety. A write with the admin token was applied, its answer was lost,
the tenant was deleted and created again, and the proxy's next attempt was applied to the new tenant, which had no receipt for it. Workers already guarded
their own resends against that (E6), but each of a client's attempts looked new to them. The released Go client and `retryingFetch` had the same hole: the
checker's own clients never resent by name, so nothing had tried it.

Refusing stamps from before a tenant's birth would need no change in clients, but trusts the client's clock, and does nothing for a caller's unstamped key. So each
send now names a lease from before the first (`/db/acme@7/...`), and a tenant born later refuses it. That costs one empty request the first time that a process uses
the admin token on a tenant. A tenant's own token already names its id, and pays nothing.

## One deadline for all attempts

Under several faults a request took 18 s: a worker holds it for 9 s, and the proxy started another attempt until 10 s.

- **A timer of 10 s in the proxy.** Rejected: it would end every query that rightly runs longer, and turn each certain 503 into a 504.
- **No attempt after the first second.** Rejected: leaving a silent worker takes longer than that.
- **Tell the worker what is left**, in `Paddock-Patience`. Chosen. Workers already pass that among themselves, and only the writer knows waiting from running.

That leaves a worker that says nothing. A request that is unanswered at 9.8 s is running its SQL if its worker was heard just after it was sent, and again after
its hold ended. Otherwise it gets 504. A resend goes as HTTP anyway, so the shared connections' frames didn't change.

## Times in the `database/sql` driver

Package `sql` can scan a time into a string, but no string into a time, and doesn't tell a driver what the destination is. Converting only in columns declared
`DATETIME` would fail for `max(at)`, and in `STRICT` tables, which allow no such type. So any text that is exactly what the client writes for a time becomes one.
Scanned into a string it gives the same text back. The cost is that a named string type refuses it, and that `any` gets a `time.Time`.
