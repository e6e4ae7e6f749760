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

The medians of the three are 5.8 and 12.8 for the Go client, and 5.7 and 12.9 for the proxy. Single runs differ by more than that. On hosts that stole 15% of the time, the proxy's
two extra wake-ups cost more: 0.2 to 1.4 ms at the median in six pairs of runs, and -0.3 to 4.0 ms at p99.

## CPU

The goal was 100 µs a request at 2,000 a second. The first version took 340 to 500 µs on a busy 32-core machine. A fifth of its profile was
`futex`, and a third was Go's scheduler: a request passes three goroutines, and each hand-over woke a thread that found nothing to do.

| Threads | µs a request | Context switches |
|---|---|---|
| 32 | 338 | 3.0 |
| 2 | 268 | 2.1 |
| 1 | 194 | 0.8 |

A fixed single thread would cap a proxy that stands in for a load balancer, so `internal/base/threads` starts with one and doubles them when
they are 65% busy (now [80%](light-load.md#threads)). On the separate machines it then took 128, 130 and 137 µs. What is left is flat. The kernel has half, most of that in the two
sends, whose TCP processing and wake-ups count against the sender.

**The host decides more than the code.** One build took 110 µs on a virtual machine, and 166 to 176 on the same one minutes later, when a sixth or more of its time was stolen. So
two proxies ran at once on one machine, each with a random half of 4,000 requests a second, and only figures in one row compare.

| Change | Before, µs | After | |
|---|---|---|---|
| Pooled bodies and answers, and a watch only for slow requests, on a starved host | 205, 208 | 175, 162 | Kept |
| The same, with the throttle and the health table added, on a better one | 144, 146 | 139, 137 | |
| Always one thread | 133 | 134 | No gain |
| Sleeping 300 µs before each poll, to share wake-ups | 152 | 179 | Dropped |
| A bare relay of bytes on one thread, in place of the proxy | 140 | 78 | The roofline |

- **Memory.** A request allocated its body and its answer, and with collections so rare that memory was cold or never touched before. Page faults were 23% of one profile, and are now 2 to 4%.
  Alone, in runs that weren't side by side, that gave 164 and 169 against 166 and 176. A body goes back to the pool only if `net/http` never had it. That may still be reading one after an attempt
  was given up, and would then send another tenant's bytes under this one's token.
- **The watch.** A context, a timer and three closures were 5% of the profile. A call on a shared connection now waits on one channel that all share, which closes every 250 ms.
  Only those that it finds waiting get a watch.
- **Sleeping** first looked like a gain, 110 to 84 µs, for 0.45 ms more at the median. That was the host changing between two runs. A sleep costs a wake-up too, and at this rate there
  is less than one other for it to replace.

So the goal is missed on busy hosts, where a relay that parses nothing already takes 78 µs. The other 60 are spread over some hundred functions that each run on cold caches: HTTP's parsing has 4%,
allocation 4% and the hand-overs between goroutines 5%. One event loop with its own HTTP might halve that. It wasn't built then, since it seemed to need a second copy of the client's logic. [It since has been](proxy-loop.md), with one copy.

## A lost machine

A fleet's longest wait after a lost machine was 2.7 s, against 2.0 s after a pause. Our guess was this. The proxy left the silent writer after 1.25 s, for a random worker. If that was on the same machine, and no
request had yet left it, it cost 1.25 s again. A resend now prefers a worker that was heard in the last second, and so after the loss. Requests that wait behind the first leave with it.

Three workers of seven, all on one machine, were paused together, four times. The old proxy and the new each took 50 writes a second, side by side, with no error.

| | Longest wait in each round, s | Mean of those over 0.5 s |
|---|---|---|
| Before | 2.49, 1.51, 2.47, 2.66 | 1.30 to 1.46 |
| Now | 1.87, 1.69, 2.21, 2.66 | 1.00 to 1.32 |

So a second wait is still possible. The logs of the last two rounds have it in the worker that gets the resend: it is told of the old writer, and waits 1.1 to 1.5 s for that too.
Its route named no standby, so it asked the tenant's homes who writes, and each that was on the same machine cost 0.6 s. Homes in the writer's failure domain are now asked last. That wasn't timed by itself.

A pick also used to take the first fit worker after a random one. With 24 unready workers in a row, the next got 25 shares. It is now uniform.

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
its hold ended. Otherwise it gets 504.

| Paused, with a write waiting | Before, s | Now |
|---|---|---|
| The writer and a standby | 10.2 | 8.9 |
| Every worker | 15.0 | 9.9 |

A query of 19.6 s still got its answer.

### A reboot looked like running SQL

A machine that loses power closes no connection. When all workers did, and were back in 2 s, none had been left for another, and each was heard
again. So their lost requests counted as running, until TCP's keep-alive found the dead connection at 15 s. That now starts at 2 s.

It isn't sent while data is unacknowledged, though, as on a shared connection it usually is, and retransmissions double: after 7 s without
power the next comes at 12.6 s. So a request is also given up when it is due if its worker has been silent, and a health check has since found its
connection broken, or still hangs. A worker that only stood still for a few seconds answers on the connections that it had. This part is tested on a fake clock only.

- **Count every silence.** Rejected: a hiccup of half a second would end a long query.
- **Count every new connection.** Rejected: `/readyz` dials a second one whenever the first is busy, as it is in a pause.
- **A process's id in `/healthz`.** Rejected: behind a load balancer it changes with each check.

Some reads of 20 s seemed to be part of this. They weren't: the checker dates a backup's read from the start of the backup.

## A stale BEGIN

A paused worker woke to requests that the proxy had long since resent. Writes found their receipts. A `BEGIN` has none, so it went on to the new writer,
and held the write turn for 5 s, for nobody. The proxy had closed those connections, but the end of a connection is read after its requests, and HTTP's was polled twice a second.

| Option | Outcome |
|---|---|
| The writer remembers the keys of recent `BEGIN`s | Rejected on paper. A move or a sleep forgets them, and a key may be used again for a new transaction |
| Close a stream whose answer couldn't be delivered | Rejected on paper. A resend gets the same baton, so the stale copy could roll back the live transaction. It would take a count of the baton's holders, and a new message |
| **Ask the kernel whether the client has hung up, before a forward and before a new stream is held** | Chosen. Nobody has that baton yet, and nothing is appended. A commit that goes straight to its writer pays nothing |

Only a request with a client's key is checked like that, so that netcat's half-closed connections still get their answers.

With `paddock verify --seed 756878134 --proxy --faults pause --roles worker --shortest-fault 3s`, a write waited over 3 s in 6 of 11 pauses before, and in 2 afterwards.
In both of those the checker itself held a transaction open, while its call to cancel that waited for the paused worker. With `--concurrent` the longest was 1.9 s.

A client that goes after its `BEGIN` was forwarded or answered still costs the 5 s.

## Times in the `database/sql` driver

Package `sql` can scan a time into a string, but no string into a time, and doesn't tell a driver what the destination is. Converting only in columns declared
`DATETIME` would fail for `max(at)`, and in `STRICT` tables, which allow no such type. So any text that is exactly what the client writes for a time becomes one.
Scanned into a string it gives the same text back. The cost is that a named string type refuses it, and that `any` gets a `time.Time`.
