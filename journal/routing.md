# Routing a request to its writer

## The problem

Any worker takes any tenant's request, and stock clients never retry. So the receiving worker must find the writer,
hold the request through a failover, and in the end say truthfully whether it was applied. The hard case is a paused
writer: its sockets stay open, and from outside it looks just like one that is running a 30-second report.

## Finding the writer

| Option | For | Against |
|---|---|---|
| Redirect the client | No second hop | Node's `fetch` drops `Authorization` on a redirect to another port, and a Hrana `base_url` outlives its node |
| Publish every route through the coordinator | Always one hop | Work per lease in one process for the whole fleet, and no service while it is down |
| Each worker reads the head from storage | Simple | A read for each pair of worker and tenant: up to 12 million for 300 workers and 40,000 tenants. And all would race to open a cold one |
| **A home by rendezvous hashing, and a cache of routes** | No shared state. One worker opens a cold tenant | An extra hop on a first contact, if the writer isn't the home |

We chose the last, and built no other. Routes are hints: whoever gets a request answers it, takes the tenant over, or
names the writer. A stale route costs a hop and can't give a wrong answer.

Attempts come in rounds: the writer, then its standbys, and the homes only if no standby names a writer. That condition
keeps 8,000 waiting requests from each making three homes read storage ten times a second during a failover.

## Telling a paused writer from a slow query

| Option | Why not, or what it gave |
|---|---|
| A timeout for each attempt | Any value is too short for a report or too long for a failover |
| Wait for the transport to give up | It needs 1.6 s of silence, counted from the call on an idle connection. A request sent 2 s after a pause would wait until 3.6 s, long after the takeover |
| Cancel once the worker misses a probe | An overloaded worker misses probes. Cancelling and resending its requests would add to its load, and end open transactions |
| Send the whole request to a standby too | Safe, thanks to the key, but it doubles large bodies and leaves two answers to clean up |
| **Keep the attempt, and ask a standby who writes** | Below |

After 100 ms an attempt starts to probe its worker. All the requests that wait for one worker share one probe. While
probes go unanswered for 120 ms, the attempt asks a standby for the route, which makes the standby take over if it should.
The attempt is given up only once there is a *later lease*. A wrong suspicion therefore costs a few small messages.

Measured on `paddock dev --workers 4`, with one tenant, by stopping its writer with SIGSTOP and sending one insert through
a worker that was no member. Three runs each, on a busy machine:

| The request was sent | The takeover came at | It was answered after |
|---|---|---|
| At the pause | 0.871, 0.983, 0.989 s | 0.875, 1.001, 0.997 s |
| 2 s after the pause | 0.786, 0.998, 0.960 s | 0.228, 0.227, 0.227 s |

The price on the usual path is a timer and a context for each forwarded request.

## Saying what happened (E4)

Once one attempt's outcome is unknown, no later refusal may reach the client as it is. A 401 because the token was revoked
meanwhile, a 429 and a 404 all promise "not applied", and would be lies. They become 504. There are three exceptions, in
which the doubt can't matter: a read-only token, an export, and a delete that finds the tenant gone. A property test feeds
the router random runs of refusals.

## Waits that added up

The writer is told how much patience is left, and must leave out the time that the SQL runs. It used to note what was left when it
looked for a receipt. A read looks for none, nor does a statement inside a transaction, so their wait for a turn was free. With a
patience of 2 s, one that queued for 1.8 s and then found no standby was refused after 3.8 s. Now every wait runs to the one deadline
until the engine says that the SQL begins.

That alone would be a trap. In a queue that never empties, each request gets its turn just before its deadline, and would run and
then be refused for lack of a millisecond. Writes already got 504 that way. So a request that has its turn keeps at least 250 ms.

The router's search for a successor could also start at the deadline, and add its whole second. It now ends there.

The time on the way to the writer wasn't counted, [until writers reported their running time](bugs/edges-of-the-time-bound.md). A deadline by the wall clock would fail under a wrong clock, and the router
can't end the attempt itself, since it can't tell a wait from a long query.

## Wrong guesses

- **E4 covers only one worker's attempts.** Inside a transaction we turn "not applied" into an in-band `STREAM_EXPIRED`,
  which tells the client that the transaction was rolled back. But a COMMIT with the client's key may be a second send,
  whose first committed through another worker. The first version would have called that commit rolled back. A keyed
  request now always counts as possibly applied. Reading the code found it, and no test had.
- **A worker's stamp can be trusted.** A worker whose clock is an hour behind would have every key refused as too old.
  The refusal now carries the tenant's clock, and the router stamps again, once, if no attempt has run.
- **A delete can simply be resent.** A late attempt would delete a new tenant of the same name. It now names the id.

## A writer that most workers can't reach

Relays went only through the writer's standbys. With the writer cut off from three of four other workers, it stayed healthy, and took the fourth as its
only standby. The others still knew the old standbys, which named the same writer but couldn't reach it either, and that ended each round: 9 to 20 requests
failed in 14 s. While the writer is out of reach, a round now goes on to the homes and to this worker, which reads the head. A peer that keeps saying
that it hears nothing counts as out of reach too.

Each of those others reads the head, so a request goes that far only once a second. Doing it in every round, 29 requests for tenants
that had lost their writer and a standby made 8,077 reads in 9 s, against 2,308.

Asking who writes also opened a tenant that was cold. So a request that waited for a live worker first asked that worker, and went to others only if it
held the lease that was known. Without that, 140 slow reopenings made 293 reads of heads, against 155.

## Asking who writes opens nothing

That last rule, and the watch's question to its own worker, existed only because the look-up was an open. It now answers from
memory or from one read of the head, and has a third answer: no live writer. A watch whose worker is silent then gives up, and the
request itself goes on to a standby or the next home. So a waiting request still puts its tenant first in a stampede. A watch whose
worker is alive ignores that answer, so a slow reopening gets no rival.

`searchEvery` stays. It paces requests, which do open tenants, and not look-ups.

## The decisions as a state machine

The router mixed its decisions with timers, contexts and sockets, so the simulation had a client of its own and never ran E4. Package
`routing` now has a `Trip`, which returns an attempt, a pause or the end, and a `Watch`, which says wait, ask, give up or trust.
Both take the time as an argument. The router's own prober and its judge of congestion went, in favour of the transport's table.

| Option | |
|---|---|
| One event loop for all of a worker's requests, like the protocol's node | Exact replay, but every request would cross one mutex or channel. Not built |
| **A value for each request, driven by the goroutine that has it** | Chosen. The usual path allocates no more than before |

The old prober blocked until a probe was answered or late. Nothing may block now, so looks are 130 ms apart: just enough for one look's
probe to be late at the next.

The simulation keeps its old clients, which go to any worker and so make far more rival opens than a router would. Beside them,
stock clients send once and believe what they are told. It checks that a posting said not to be applied never shows up, and that one
fault of another node fails no request. With E4 switched off, a dozen seeds find a lie. With it on, 100,000 found no fault in the router.
600 reach 88% of its statements.

`paddock bench stampede --fault pause --cores 6`, with a look-up that opens and with one that doesn't, in turn, on busy virtual machines:

| Tenants | Pairs | Longest wait, ms: opens | Doesn't | Others' p99, ms: opens | Doesn't |
|---|---|---|---|---|---|
| 1,500 | 8 | 1,486 to 2,168 | 1,452 to 1,966 | 238 to 811 | 295 to 762 |
| 4,000 | 4 | 1,746 to 1,871 | 1,662 to 1,901 | 190 to 516 | 377 to 393 |

So it is no faster, and no slower that these runs could show. An earlier comparison of the whole change had the others' p99 a fifth worse in
eight pairs of eight. With 8,000 tenants, which swamped those machines, four pairs of six had longer waits, and one took 10.5 s against 4.5. That
was before the writer's gate held a failover's burst, when both builds refused thousands of requests. We didn't find the cause.
