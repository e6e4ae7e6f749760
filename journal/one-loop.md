# One I/O loop, or its parts

## The problem

A prototype on one epoll loop took 109 µs a commit at the peak, where its goroutines took 145, and under half as much at light load. In the real
worker a forwarded commit was handed from one goroutine to another eight times, and six of those then yielded so that others could join their batch.
With more than one thread, Go wakes another at each hand-over.

Reading Go's scheduler showed that it is such a loop already. A thread that returns from `epoll_wait` with one ready goroutine runs it and wakes nobody.
With several, it wakes threads for the rest. So "inline when quiet, and batches when busy" needs no library and no second poller, only fewer hand-overs.
An event-loop library would have replaced fasthttp and the peers' TLS sockets, and was not built.

## How we compared

One cluster changed its setting every second, in random order. A figure is the mean of the middle half of 6 to 16 seconds. CPU is that of all nodes,
through any worker, with the thread count fixed. The first two tables are from a virtual machine of 8 cores with the servers on 6, and the third from a
busy one of 32. Each is one run, and differences under about 3% are noise.

## The parts

| Part | How |
|---|---|
| The log starts its own write | `Log.Sync` seals the batch and rings the log's thread. Whoever hears that it is done starts the next, before it sends any answer |
| A small frame is written by whoever has it | The replicator queues under its mutex, and pushes as it leaves. A write that the socket won't take whole is left to the connection's writer |
| SQL runs on the goroutine that read it | Not kept: "Try running SQL on the goroutine that read the request" |

Answers already left from the goroutine that learns of the commit. A stock client's answer is still handed to its connection's goroutine, which fasthttp requires.

| 600 commits a second | CPU µs | p50, ms | p99 |
|---|---|---|---|
| One thread, with hand-overs | 1,286 | 1.77 | 3.2 |
| One thread, log and frames inline | 1,345 | 1.76 | 3.1 |
| Two threads, with hand-overs | 1,786 | 1.97 | 3.4 |
| **Two threads, log and frames inline** | 1,513 | 1.79 | 2.9 |
| And no timer for the spare | 1,448 | 1.78 | 3.4 |
| And SQL inline | 1,471 | 1.84 | 3.1 |

| 5,000 a second | CPU µs | p50, ms | p99 |
|---|---|---|---|
| One thread, with hand-overs | 484 | 1.70 | 5.6 |
| One thread, log and frames inline | 481 | 1.63 | 5.7 |
| Two threads, with hand-overs | 614 | 1.69 | 4.9 |
| **Two threads, log and frames inline** | 603 | 1.61 | 5.4 |
| And no timer for the spare | 602 | 1.63 | 4.9 |
| And SQL inline | 568 | 1.63 | 5.1 |

| The peak, CPU µs | Any worker | Go client | Any worker, another run |
|---|---|---|---|
| Frames always left to the writer | 178 | 118 | |
| Inline up to 6,000 a second on a connection | 173 | 121 | 197 |
| Always inline | 192 | 127 | 215 |
| Up to 6,000, and SQL inline | | | 204 |
| Up to 6,000, on one thread, for half the commits | | | 182 |

The log and the frames were switched together, so we don't know their shares.

## What we chose

The log and the frames. They save 15% on a quiet worker that has several threads, as one with reports or checkpoints does, and about 0.1 ms of p50.
On one thread they gain no CPU. At the peak batches matter more, so a connection with over 4,000 writes a second is left to its writer.

Inline SQL saved 6% at 5,000 a second on two threads, and 2% on three in another run. It saved nothing at 600, and cost 3% at the peak. The experiment was also unsafe:
a request that waits for its turn, for storage or for a core holds up all else on its connection, and each such wait would have to hand the reading on.

## Wrong guesses

- That hand-overs were most of what several threads cost at 5,000 a second. Without them two threads still take 18% more than one. Two events at once
  are common there, one thread batches more, and a request's memory moves between cores.
- That the prototype's gain at the peak was the loop's. One thread, with no hand-over between cores at all, saves only 8% here. The scheduler is 3% of the profile.
