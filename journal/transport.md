# The transport between nodes

## The problem

A commit through a random worker crosses the network up to six times: the request and its answer, and a record and
an acknowledgement for each of two standbys. All of it must be encrypted, and the whole commit has about 190 µs of CPU.
The same transport must notice a paused peer within two seconds, and let each of 1,000 workers talk to any other.

The figures come from a 32-core virtual machine that was busy with other work, so compare only within a table.

## Our own frames, over TLS

gRPC and HTTP/2 were ruled out on paper, and not measured. We need to append to a queue without ever blocking, to be
handed all the messages of one read at once, and to know for certain when a call was never sent. Neither offers the
first two.

Two nodes share one connection for each of three lanes (heartbeats, ordinary, bulk), in both directions. That halves
the handshakes. A frame is ten bytes and a payload. A reply over 128 KiB travels as chunks against a window, so a large
result can't hold up the log behind it.

## Batching

Senders append to a buffer, and one goroutine writes whatever is there. Nothing waits on a timer. Measured as CPU per
call, both processes together, with 1,200 bytes out, 600 back, and a handler that needs 20 KB of stack; three runs each:

| | 1 caller | 16 callers | 192 callers |
|---|---|---|---|
| **As built** | 162–177 µs | 31–32 µs | 24–28 µs |
| The writer doesn't yield before it writes | 118–199 µs | 39–50 µs | 30–34 µs |
| A new goroutine for each handler | 149–222 µs | 40–49 µs | 30–31 µs |

A woken goroutine runs next, ahead of those about to send. Yielding once lets them join the batch. Reused goroutines
spare the handler from growing its stack again. A forwarded request now needs [none at all](speed.md).

**A wrong guess.** A lone call costs six times a batched one, and at 200 commits/s a worker nearly every message is
alone. We blamed the hand-over to the writer, and built a non-blocking write from the sender's own goroutine for quiet
connections ("Write a lone frame from the sender's goroutine", c6be8fa). It made no difference, and is gone:

| `paddock bench --tenants 300`, CPU per commit | Always through the writer | Direct when quiet |
|---|---|---|
| `--workers 12 --rate 2400`, three runs | 1,254–1,435 µs | 1,370–1,457 µs |
| 3 workers at peak, two runs | 205–216 µs | 212 µs |

The cost seems to lie in waking an idle process at all. Running each of the 12 workers on one thread, in place of
two, saved 3 to 24% of the CPU, but one run in three then had a p99 of 139 ms, against 7 to 13 ms on two threads.

## Noticing silence

Pings or TCP keep-alives would cost packets on half a million mostly idle connections, and a paused process's kernel
answers keep-alives anyway. So an end that has read a message, or is still handling a call, owes the other a frame
within 400 ms, and sends an empty one if it has nothing else to say. An end that awaits something and hears nothing for
1.6 s fails its calls. Quick calls and idle connections cost nothing extra.

That missed a peer that can send but not hear. It went on saying that it was alive, so calls to it never failed: the checker saw cursors
wait 18 s for such a cut to heal, and a move hold up a fork for 11 s. We had twice patched single callers with deadlines. Now the caller owes
signs of life too, and an end that hears nothing says so every 1.6 s. Two such complaints, that far apart, fail the other end's calls.
Having the deaf end fall silent would have been simpler, but it would then drop messages for a peer that is only paused.
Probes have since [replaced both rules](health.md#silence-by-asking).

## The handshake storm

At first silence also closed the connection, and a handshake had two seconds. With 200 workers on 8 shared cores, under
more load than they could take, the cluster stopped answering and was no better a minute later. A handshake costs
about 2 ms of CPU, as much as 80 batched calls. Overload made peers look silent, each closed connection caused a new
handshake, and most of those timed out when half paid for.

| One worker, the same overload | Silence closes the connection | Silence only fails the calls |
|---|---|---|
| Dials | 916 | 203 |
| Connections that it then had | 119 | 300 |

Now a silent connection stays, and works again as soon as the peer speaks. A handshake gets 30 s, though calls wait
for it only 1.6 s. A connection that is really cut off is left to the kernel, through `TCP_USER_TIMEOUT`. Between two
network namespaces, over eight cuts of 1 to 20 s, calls failed after at most 1.8 s, and worked again at most 1.0 s after
the network did. The cluster still didn't recover, for a second cause: the stores kept doing calls whose callers had gone.
With both fixed, 100 workers on 12 cores were offered 30,000 commits/s, over three times what they answered, and were
fully redundant 8 s after it stopped.

An idle connection holds 20 KB at one end, so a worker that talks to 1,000 others spends about 20 MB on it.

## Seconds lost to BBR

On separate machines, about one run in two with tenants moving had a few requests that waited 1.4 to 3.8 s. Only one
connection was silent each time, and the kernel had dropped nothing. The machines' default congestion control is BBR,
which paces a connection at the best rate that it has seen. One that has carried only acknowledgements has seen a few tens of
kB a second, so a fetched log of 100 kB should hold up all behind it for seconds. We inferred that, and didn't trace it.

Connections between nodes now use Reno, which every kernel has and allows. Such waits came in 6 of 12 runs with many moves
before, and in none of 6 after. Clients' connections keep the machine's default, since they may cross the Internet. A proxy's shared connections [use Reno too](all-cores.md#what-else-we-changed).

We first suspected the stores, and then the new spare standby. A counter of silent connections, at 1, was the clue.

## Two processes with one name

A store is replaced under its old name. If the old process was only paused, and wakes, a group has four stores, and
two quorums that share none. We found this by reading, not by a test. Now each process picks a random number at its
start, and a node that has met a later process of a name never talks to an earlier one again. It says so, and the
earlier one exits.

"Later" uses no clocks. A handshake proves that the peer was alive after it began, so a process supersedes another only
if its handshake began after the other's had finished. Without that rule, the delayed last bytes of a dead process
could shut out its live successor. This memory doesn't outlast a node's own restart, so a replaced host should stay off.
