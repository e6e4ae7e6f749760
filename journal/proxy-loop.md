# A proxy on the loop

## The problem

On [an application's traffic](app-baseline.md), release 0.3.0's proxies took 57 µs for a request flat out, and 101 at half of that load. The whole cluster may take 56. The goal was 0.4 times the proxy's CPU at both loads.
A request passed three goroutines, and each socket was read once more only to find it empty.

## The design

- **Plain requests stay on the loop.** A small POST to `v2/pipeline` with no special header is read by 100 lines that accept only that form. Anything else, and anything malformed, moves its connection to fasthttp and a goroutine,
  and the next plain request moves it back. So there is still one judge of HTTP, and a fuzz test compares the two readers. Workers have the same server.
- **The first attempt needs no goroutine.** It goes to the writer's shared connection at once. If that brings a 200, the ordinary code for retries runs in the callback, where it has nothing to wait for.
  After a refusal, a break, or 125 to 250 ms, a goroutine runs that same code from there. So retries, throttles and watches exist once.
- **One write for each socket and round.** `base/duplex` queues, and the loop sends at the round's end. An idle connection has no goroutine and no buffer.
- **TLS is `crypto/tls`,** which can be read again after a temporary error. Handshakes run on a goroutine.

## The result

**The goal is missed: the proxy takes 0.55 to 0.66 times its old CPU.** These are the proxies' µs for a request, as the median and range of three runs in turn, on twelve reserved cores of a busy machine. The new build is 10c17d96, whose workers differ too.

```sh
paddock bench app --binary BUILD --cores 8 --tenants 300 --large-mb 3 --warmup 2s --duration 4s mix mix@1400 point
```

| | 0.3.0 | Now | Ratio |
|---|---|---|---|
| The mix flat out | 72 (61 to 81) | 48 (38 to 66) | 0.66 |
| The mix at 1,400 commits a second | 101 (100 to 103) | 56 (52 to 71) | 0.55 |
| Point reads flat out | 41 (41 to 49) | 27 (24 to 32) | 0.65 |

In a profile of the mix, system calls have 64%: sends 37%, waiting and waking 13%, and receives 7%. On loopback a send also delivers, and wakes its receiver. The proxy's own code for a request has 22%, and no function of it over 2%.
There is little to batch: three proxies and three workers make nine connections, and each has a request only every 300 to 550 µs.

## What each choice gains

Runs differed by more than most changes gain. So the benchmark's three proxies were three different builds, each with a random third of the same traffic. Only figures in one row compare. Each row is one run of 4 s, flat out and then at the middle load.

| Compared, µs a request | Flat out | Middle load | |
|---|---|---|---|
| 0.3.0; the loop beneath fasthttp and goroutines; plain requests by callback | 71; 74; 40 | 111; 115; 64 | The callbacks are all of the gain |
| 0.3.0; this proxy; a bare one on epoll | 73; 43; 29 | 102; 61; 41 | The floor |
| 0.3.0; the bare one on epoll; the same on gnet 2.10 | 104; 37; 50 | 164; 57; 86 | gnet lost |
| Rounds at once; at least 300 µs apart | 49; 51 | 67; 61 | Dropped |
| Rounds at once; at least 1 ms apart | 44; 44 | 60; 49 | Dropped |
| Ordinary scheduling; `SCHED_BATCH` | 49; 49 | 67; 67 | No gain |
| The loop as it is; with no second runner for 5 ms; and also waiting unknown to Go's scheduler | 37; 36; 36 | 54; 55; 51 | Too little for a second mode |

- **The floor is the goal.** The bare proxy trusts its input, and has no retries, limits, health, metrics or TLS. It takes 0.35 to 0.40 times the old CPU, so the goal leaves nothing for those.
  We had guessed from point reads, where a prototype took 16 µs in place of 42, that there was room.
- **gnet** took a third to a half more than the same code on plain epoll, with more context switches. It has no hook at the end of a round, so we flushed through its queue of tasks, which may be part of that.
  It has no TLS either, and can't lend a connection to fasthttp. We didn't try nbio or netpoll.
- **Pacing** saves a fifth at the middle load only by adding up to 1 ms each way, to reads that take 1 ms. Waits count for more than CPU.
- **Requests that aren't plain gain nothing,** and may cost 4% more. Those are cursors, version 3, bodies over 30 KiB, and requests from browsers.

The bare proxy, its form on gnet, and pacing are in 6e1ec921.

## A second attempt, with a budget

**The goal is still missed: the proxy takes 0.61 to 0.68 times 0.3.0's CPU.** It now also [confirms reads](confirming-reads.md), which 0.3.0 left to the workers.
Three different proxies again shared one load, with 300 tenants and the disk in memory, on twelve reserved cores of a busy machine. These are three runs of 4.5 s, with the builds in each place once.

| µs a request | 0.3.0 | Before this attempt | After it (22867782) |
|---|---|---|---|
| The mix flat out | 72, 68, 72 | 50, 48, 49 | 49, 46, 47 |
| At 1,400 commits a second | 118, 108, 122 | 83, 72, 80 | 75, 65, 75 |

This is where a request's time went before it, by `perf` with the kernel's frames. Profiling itself makes each sleep dearer.

| | Flat out | At 1,400 a second |
|---|---|---|
| The answer's send, which on loopback also delivers it and wakes the client | 1 call, 23% | 1 call, 17% |
| Sends of requests and questions to workers | 0.9 calls, 17% | 1.5 calls, 21% |
| Receives | 1.9 calls, 9% | 3.3 calls, 9% |
| Waiting for events, and waking | 0.75 calls, 10% | 1.7 calls, 23% |
| Go's scheduler, for timers and second runners | 0.17 futex calls, 12% | 0.16, 8% |
| Reading a request and sending it on, of which the question has 1.6% | 12% | 10% |
| Taking the verdict and the answer, and making the response | 10% | 8% |
| The loop, its queues and locks, and the rest | 7% | 4% |

Allocations have 2% within those, and copies 4%. So the kernel's part alone is about all that the goal allows. A send costs 10 to 13 µs here, where [the roofline](app-baseline.md#the-roofline) counts 7.6 for a send and its receive together.
That figure has nobody to wake, and warm caches.

Each change below was compared within a run, where equal builds differ by about 2%. Each figure is one run. Those in the proxy's code are in d0e4ed3b, behind switches.

| Change | Flat out | At 1,400 | |
|---|---|---|---|
| No second read of a shared connection, only to find it empty | −1% | 0% | Kept |
| One timer on the loop for all late verdicts, in place of one of Go's for each connection | −1% | −5% | Kept |
| A lone verdict wakes nobody (`SO_RCVLOWAT`), and is read when its answer comes | −1% | −1% | It saved a sixth of the sleeps, and hardly any CPU |
| Ask the standby for which a packet is about to leave anyway | −1% | +3% | |
| The same, with questions waiting while other sockets have something to read | 0% | +1% | |
| All packets to workers wait so, for up to 150 µs | −3% | +2% | |
| No second runner for 3 ms, and a slow watchdog | −1%, −3% | 0%, +1% | |
| Huge pages for the heap | −4%, −2% | +2%, −5% | |
| A small heap, which is collected often | +1% | +1% | |
| An answer skips the retries, the throttle and the workers' health | −3% | 0% | The bound for removing those layers |
| Six of those at once | −8% | −8% | Not worth their code, and the last is wrong |
| The proxy is pinned to one core, by `taskset` | −13% | −12% | No safe default: it would wait whenever another process had that core |

- **We had guessed that the flat profile hid a cost of layers.** It doesn't. The gain from pinning suggests that it is the cost of cold caches, in a thread that sleeps after every one or two requests.
- **The questions cost the proxy less than they save the workers.** At 1,400 a second, proxies with no token took 65 µs in place of 74, and the workers 153 in place of 132. Reads' p50 was 1.9 ms in place of 1.0.
  Flat out the figures were 53 for 56, and 135 for 127. That is one pair of runs.
- **Only fewer packets would gain much.** A stock client fixes one each way, and the others can be shared only by waiting, which we dropped above.

## What was tried on it

An independent tester (a model) sent about 30,000 requests to a worker and to proxies with and without TLS, a third of them under the race detector, and checked each answer against its request. Connections mixed plain requests with chunks, `Expect`, cursors, HTTP/1.0,
and refused bodies that looked like requests. They were pipelined, split at random, half-closed and reset. No answer went astray, and no write was lost or doubled. A slow request whose client has closed its half is given up, with 503 or 504.

## Restarting with no error

A restarting proxy refused connections for about 0.2 s, and closed idle ones at once, so that a client might send just as its connection closed.

| Option | Outcome |
|---|---|
| `SO_REUSEPORT`, with the new proxy beside the old | Rejected on paper. A second proxy that is started by mistake, perhaps for another cluster, would silently get half of the connections. systemd doesn't overlap two either |
| **systemd holds the port** | Chosen. Connections wait in the kernel. A stopping proxy also leaves idle connections open for half a second, and tells each in its next answer that it closes |

The test passes the socket as systemd would, and restarts the proxy twice under load. It hasn't run under systemd itself.

That was [not enough for transactions](bugs/proxy-restart-strands-transaction.md), so a proxy now winds down with its port open, and can also start its own successor.
