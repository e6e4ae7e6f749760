# Fewer packets

## The problem

On separate machines, a worker's own process is under half of what its machine spends on a commit. The rest is the kernel and the network's driver, here
a tunnel, and follows the packets and the fsyncs. [Threads and the log](light-load.md) had saved a quarter in the worker, and only a tenth in the machine.

So we counted first. The fleet was twelve virtual machines of 2 cores with one worker each, about 2 ms apart, at 200 commits a second a worker over 1,200 tenants.
One more machine ran the stores, the generator and one proxy. Counts are the kernel's, for each connection, over 7.5 s. They are packets **sent and received** by a worker,
so one between workers counts twice. Counts repeat within 2%. The hosts were shared and stole up to a seventh of a machine's time, so CPU repeats only within about 10%.

Before, and then with all of this entry:

| Packets for each | With clients: data | Bare | Between workers: data | Bare | Heartbeats' connections | Stores and coordinators | All |
|---|---|---|---|---|---|---|---|
| Commit through the proxy | 1.9 | 0.56 | 4.25 → 4.16 | 1.6 to 2.1 → 0.56 | 0.66 → 0.01 | 0.04 | 9.2 → **7.3** |
| Commit through any worker | 1.8 | 0.18 | 7.7 → 7.1 | 2.4 → 1.15 | 0.67 → 0.01 | 0.04 | 12.6 → **10.2** |
| Read through the proxy | 2.0 | 0.54 | 4.6 → 4.5 | 1.7 → 0.40 | 0.70 → 0.05 | 0.04 | 9.6 → **7.5** |
| Read through any worker | 1.9 | 0.20 | 8.0 → 7.8 | 2.4 → 0.42 | 0.68 → 0.02 | 0.04 | 13.2 → **10.4** |

The reads were one run each. The floor through the proxy is 6: a request and its answer, and a record and its acknowledgement at both ends.

## Bare acknowledgements

We had blamed the size of the segments, and found no socket option. The cause was another. Linux also acknowledges at once when a *read empties the socket* and two
small segments are unacknowledged, whatever their size. A standby's link carries exactly that: the reply to our last record, and then the peer's own record, whose
reply follows a millisecond later and could have carried the acknowledgement.

So `rawconn.WrapThrifty` peeks at what has come, and discards all but the last byte. The socket is never empty, and the kernel waits its usual 40 ms for a reply.
It costs three more system calls for each message.

**It took three tries to make that harmless.**

1. One kept byte holds on to every buffer that was merged with it, and they count against the window. Large transfers closed it for good, which the transport's tests found.
2. So we emptied the socket every 16 KB, and argued that this bounded the buffers. It didn't, since more can be merged between the peek and the discard. On ten machines at 3,000 commits a second
   a connection hung four times in ten minutes, after bursts. A test with small buffers and random bursts hangs that version every time.
3. Asking the kernel for the memory in use cured that. But a comparison of 3,750 exchanges with a plain socket showed 5 to 8 waits of 40 ms against none: a run of small messages with no reply had used up the sender's congestion window.

Now a reader waits with its byte only while the kernel shows at most two segments unacknowledged and an eighth of the buffer in use, and no more than 12 KB have come in a row. The same comparison then had no such wait, at
packet sizes from 1,500 bytes to 64 KB. In case we are wrong again, the transport's tick lets go of a byte after 200 to 400 ms without a read. The last guard gave back about 0.1 bare packets a commit. The reads above, the next table, and
the first three rounds of the result were measured before it.

Each row adds one change, through the proxy. Three runs of the first three, in turn:

| | Between workers: data | Bare | Heartbeats' connections | All packets | The machine, µs a commit |
|---|---|---|---|---|---|
| Before | 4.25 | 1.61 to 1.81 | 0.66 | 9.00 to 9.20 | 2,419; 2,468; 2,373 |
| A kept byte | 4.26 | 0.53 to 0.59 | 0.67 | 7.95 to 8.04 | 2,361; 2,228; 2,094 |
| Heartbeats that share packets, and one connection for a pair | 4.37 | 0.41 | 0.01 | 7.24 to 7.36 | 2,399; 2,183; 2,379 |
| Four buddies, not eight: one run, **not kept** | 4.14 | 0.18 | 0.02 | 6.82 | 2,254 |

- **Heartbeats** use the main connection while an echo from the last 250 ms shows that it flows, and wait up to 50 ms for company. If it stalls, one heartbeat is late, and the
  next takes its own connection again. One that accuses anybody, or says that its sender is unwell, always does.
- **One connection for a pair.** Workers that start together dial each other at once, about one pair in ten here, and more on some machines. Each then sent on its own connection, and every message needed
  a bare acknowledgement. One end now changes over, once an echo proves that no message can be overtaken.
- **The tick no longer flushes a busy connection.** A spare's records would have had company within 20 ms. With the heartbeats' longer wait, that took the data
  packets from 4.40 to 4.18, with twelve workers on one machine. The log's tick now skips its fsync likewise, which by our count was one fsync in fifteen.
- **`TCP_QUICKACK` off**, once a connection has fallen quiet. The kernel otherwise acknowledges the next call before its reply. It does nothing for busy links. With a call every
  second or so on each link, as between the workers of a large fleet, bare acknowledgements fell from 0.69 to 0.57 for each data packet.
- **Four buddies** would save another 6% of the packets, and put a failed worker's tenants on half as many others. The longest wait after a failure ranks above CPU.
  Hurrying only four of the eight was rejected on paper: the other links would need packets of their own for the spare.

What is left is one acknowledgement whenever a link is quiet for 40 ms after a reply. Only datagrams would remove that. They were not built: they need a second open port,
a cipher and retransmission of our own, for 8% of the packets.

**Clients' connections** gained nothing from a kept byte (0.26 to 0.23 bare packets a commit, on one machine), so they don't use it. Two requests or two answers together are over
one segment's size, which is the rule that we first suspected. And with many proxies each connection is quiet after its answer. **Stores and coordinators** were 0.03 packets a commit, and were left alone.

## A standby that answers

In a small cluster, the worker that receives a request is usually a standby of its tenant. It forwarded the request, got the record, acknowledged it, and only then got the answer: four
packets, and two round trips. Now the writer sends the answer as soon as its own fsync is done, with a condition, and the standby waits for its own (C8). Its acknowledgement shares some later packet.
A read needs no confirmation either, since the standby looks at its own replica.

**The model came first, and has a trap to show.** A writer that replaces its standbys needed to carry over only what it knew to be committed (T6). It no longer knows: a standby may have shown a record
without a word. If the new lease settles without that record on two disks, one more failure loses it. So all that was delegated now counts. The model finds this within about 5 million states.
**The simulation did not find it in 10,000 seeds**, so a scripted test pins it. The rule holds over 30 million states and 20,000 seeds, and five other wrong forms of it each break a promise.

If the standby's disk is late, it asks the writer to do the whole wait, with the other standby. Sending the request again would have been less code, but the last request of a stream can't be repeated.

The record can leave at once, so that the two fsyncs overlap, or wait for the writer's fsync and travel with the answer. Both are built. Three workers, through any of them:

| | Not delegated | Fsyncs together | Fsyncs in turn |
|---|---|---|---|
| **Separate machines**, 600 a second: packets between workers | 6.8 | 5.7 | 4.2 |
| The machine, µs a commit | 2,524; 2,841 | 2,507; 2,527 | 2,124; 2,694 |
| p50, ms | 7.6; 9.5 | 6.5; 6.9 | 6.6; 8.3 |
| **One machine**, 600 a second: µs a commit | 1,089; 1,047; 1,326 | 1,196; 1,322; 1,135 | 1,044; 971; 1,174 |
| One client: p50, ms | 1.29; 1.81; 1.15 | 0.94; 1.73; 0.94 | 1.33; 3.17; 1.33 |
| 5,000 a second: µs | 631; 533; 509 | 542; 499; 502 | 551; 543; 509 |
| Its p50, ms | 1.84; 1.29; 1.29 | 1.39; 1.20; 1.18 | 1.60; 1.55; 1.38 |
| Peak: µs | 161; 197; 148 | 146; 201; 134 | 158; 204; 148 |

In the same rounds on one machine, 87dad97 took 2,060, 1,883 and 2,744 µs at 600 a second, and this code with nothing of this entry 1,257, 1,192 and 1,523.
Fsyncs in turn reached half of 87dad97's CPU there (0.43 to 0.52), against 0.41 to 0.70 together. But they made one client slower than on PostgreSQL: 1.52, 1.17 and 1.60 ms against 1.14, 1.23 and 1.38,
where fsyncs together took 1.20, 0.99 and 1.23. Latency ranks first. So they go in turn only on a quiet writer whose fsync is shorter than a round trip, where no commit is slower than it was.

A read through any of three separate machines went from 8.4 packets between workers to 4.1, and its p50 from 7.9 to 6.0 ms, in one noisy run each.

**A standby that answers any receiving worker** was built for measuring, and lost ("Try letting a standby answer any receiving worker"). The request goes to the writer, the record and the answer to a standby, and the answer from
there to the receiving worker: three packets for four. Twelve machines, through any worker, three rounds in turn:

| | Packets between workers: data | Bare | The machine, µs a commit | p50, ms |
|---|---|---|---|---|
| Only a standby that forwarded | 7.2 | 0.98 | 2,727; 2,736; 2,816 | 8.3; 7.8; 7.6 |
| Any receiving worker | 5.6 | 1.24 | 2,676; 2,732; 2,784 | 8.3; 7.2; 7.7 |

That is an eighth of all packets, and 1% of the CPU. It would need recovery from a lost message, and in a large fleet each of its two quiet links needs a bare acknowledgement, where a call and its reply need one
between them. The proxy removes the whole hop instead.

## A read can't match PostgreSQL's

A balance took 0.26 to 0.54 ms with the Go client, and 0.10 to 0.14 on PostgreSQL, in four runs in turn. PostgreSQL's primary answers alone, in one round trip, and so may answer after it has been replaced.
We trust no clock, so a read must touch the writer, which alone has the pages, and a standby, after the request arrived (C5). That is two round trips by either way in: to the writer and from there to a standby, or to a standby
and from there to the writer. One empty round trip to a worker [takes as long](office.md#small-reads) as PostgreSQL's whole read. Delegation took a read through another worker from three round trips to two.

## The result

The twelve machines, as each release's manual advises: 87dad97 through any worker, and this code through the proxy. The whole machine is its time neither idle nor stolen. Four rounds in turn, of 10 s each, with right books.

| | The worker, µs a commit | The whole machine | Of 87dad97's | p99, ms |
|---|---|---|---|---|
| 87dad97, any worker | 1,704; 1,684; 1,765; 1,658 | 3,220; 3,221; 3,345; 3,120 | | 17.4; 17.7; 21.5; 21.5 |
| Now, any worker | 1,262; 1,264; 1,303; 1,239 | 2,727; 2,736; 2,816; 2,629 | 0.85; 0.85; 0.84; 0.84 | 23.0; 19.5; 17.9; 19.2 |
| The proxy, with nothing of this entry | 1,164; 1,073; 1,106 | 2,463; 2,253; 2,287 | 0.76; 0.70; 0.68 | 15.9; 15.2; 15.1 |
| **Now, the proxy** | 1,138; 1,109; 1,164; 1,030 | 2,218; 2,140; 2,178; 1,937 | **0.69; 0.66; 0.65; 0.62** | 17.7; 14.1; 16.1; 17.7 |

**The aim was 0.6, and is missed.** The proxy's own process, on another machine, took a further 180 to 230 µs, which makes 0.69 to 0.76. 87dad97's load balancer isn't counted.
One proxy carried everything, which flatters the clients' connections.

On one such machine, the worker was 47% of the time, the tunnel's two processes 40%, and the kernel's threads, mostly for fsyncs, 12%. With every remaining bare acknowledgement gone, the packets would fall by another
sixth, and by the rate that we have seen, the CPU by a twentieth. The rest is the two round trips and two fsyncs that a commit must have, each of which wakes a sleeping virtual core.

## Wrong guesses

- That a symmetric, busy link needs no bare acknowledgements. Without the kept byte, one follows every change of direction, however busy the link.
- That CPU would fall with the packets. Over a fifth of them went, and 5 to 10% of the machine's time. We take it that a bare acknowledgement mostly finds its core awake.
- That a trick with the kernel could be argued safe. Only the comparison with a plain socket, under random traffic, found its stalls.
