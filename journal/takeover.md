# Takeovers that don't stop the tenant

## The problem

Replacing a standby is a takeover: claim, fence, attach, publish. One dead worker means that for every tenant that it
stood by for. If the layers above saw each as the end of a writer, they would drop caches and open transactions for
16,000 tenants, because a node failed that wasn't even their writer. And a cold open that loads pages only after
its head is settled pays for five storage calls in a row.

## Options

1. **Keep serving under the old lease while the new one is prepared, and write to both.** No pause at all, but two
   leases are live at once, and the model would need a new proof. Not built.
2. **Hold new requests during the takeover.** Every layer above needs a state for "paused, but not stopped".
3. **Let requests run, and hold only their answers.** Chosen. Answers are held anyway (C4), so the layers above need
   nothing new: `Append` always works, and a commit takes one publish longer.

Option 3 changed two rules, so the model changed too. A writer may append before its head is settled (T4), and a writer
that takes over from itself need only put what it had *committed* on two disks (T6). Both hold in the model. Its case
`off/T6` shows the trap: if late acknowledgements under the old lease still commit, an acknowledged commit is lost.

The same change lets a cold open or a failover load the tenant while T4 and T5 are under way.

## Moves need no standby step

The plan made the target a standby first, which is a takeover of its own, and waited for its lag to be small. But the
source checkpoints before a move anyway, which leaves a tail of a few milliseconds of commits. The target fetches
that in T3, in one message. So a move is one takeover instead of two, and it also works between two workers of one
failure domain, where the target could never have been a standby.

The first standby was also to keep the tenant's hot pages on its disk. It doesn't: that would double the page traffic
of every tenant, all the time, to speed up the first request after a failover.

## Claiming without reading

A standby knows its lease number, so it claims the next one without reading the head. That saves a third of the
stampede's storage calls. It also settles the race between the two standbys for free: both ask for the same number, one
wins, and the other finds a claim with no head yet and waits.

## Repair is driven by state

Each half second, and at once when a peer's health changes, a worker looks over every replica and asks what should be
happening. There is no timer per tenant and no retry logic per message. A lost message costs one interval.

## What the simulation found

It ran before any real cluster did, and failed within the first 200 seeds. Both bugs were in how a checkpoint meets a
takeover.

- A writer lost its last standby while a checkpoint was waiting. That checkpoint was older than what had been
  committed, so it couldn't stand in for a standby, and the writer asked for a newer one. The host was still waiting for
  the first. The older checkpoint is now refused.
- Settling a head started the next publish before the finished request was cleared. The head went out twice, and the
  second result was given to the *next* request. That could have told the host that a checkpoint was settled when it
  had never been sent.

A later seed found a deadlock. A standby whose log was full accused nobody, and looked down to the other standby, so neither replaced a
failed writer whose records were what filled it. It now accuses like any other. If *both* standbys are full, each still takes
the other for down, and the tenant waits for its writer, or for other tenants' checkpoints to make room.

A review found one that 100,000 seeds had not. A lease's first head could carry a checkpoint, fail, and be sent again
without it. A standby that had settled the first try would have trimmed records that the second try needs. The first head of
a lease with standbys now carries no new checkpoint.

One more came from reading the code. A request for a deleted tenant could be sure of its 404 only by settling the
tombstone, and during a new import under that name it would have had to claim the name to do so, undoing the import
each time. A creator now republishes the tombstone under its own number first.

## Keeping a stampede from its neighbours

`paddock bench stampede --large-mb 20` on an idle 32-core machine, three runs of each commit, taken alternately with the one before.

| Commit | Change | Longest wait after a kill, ms | Others' p99, kill | Others' p99, pause |
|---|---|---|---|---|
| 2aa7189 | The first version | 775 to 1,016 | 143 to 203 | |
| f1f795d | No queue on the node's mutex; the review spread over ticks; a leaner HTTP server | 621 to 809 | 71 to 124 | |
| c7d1c0f | (Measured later, as the base for the next) | 732 to 833 | 113 to 182 | 315 to 385 |
| 48434d6 | At most 32 takeovers started since the last tick | 997 to 1,092 | 84 to 108 | 83 to 139 |

A profile had shown about 370 goroutines queued on the node's mutex. Each needed only microseconds of it, but each had to be
scheduled before the next, on cores that were all busy, and every commit on that worker stood in the same line. Work that needs
no result is now left for whoever holds the mutex.

The limit of 1,024 takeovers at once was sized for storage that takes 30 ms. With storage that takes 2 ms it only made a
thousand tenants compete for the CPU. Counting only the takeovers that began within the last tick gives both: few at once when
they are quick, and many when they are waiting.

## A pause releases everyone at once

After a pause, the others' p99 was still several times that after a kill. Their waits, by tenths of a second, showed the worst in the
0.3 s after the failure is noticed. A trace showed why: the transport gives up on the silent worker and fails its 3,000 calls in one go,
so all of those requests run to the standbys together. After a kill they arrive over a second.

`paddock bench stampede --fault pause --large-mb 20` on 12 cores, three runs each, one row after the other. The other 20 cores were busy.

| | Others' p99, ms | Longest wait, quiet tenants, ms | Hot tenants |
|---|---|---|---|
| Before (the middle run has no huge pages) | 53, 131, 130 | 1,941 to 2,141 | 1,440 (one more run) |
| Waiting attempts look for a successor 400 µs apart, and not each every 100 ms | 82, 227, 182 | 2,147 to 2,311 | 1,567 to 1,754 |
| **The same, and failed attempts go on 400 µs apart** | 88, 79, 56 | 1,937 to 2,278 | 1,618 to 2,203 |

The gain is modest, and the target of 50 ms is still missed: three later runs with the 1 GB tenant gave 55, 110 and 117 ms.
The hot tenants pay about half a second, within their target of 3 s. Under 250 waiting attempts, a worker looks as often as before.

We had guessed at the searches, since they were a fifth of the workers' CPU before the takeovers. Thinning them alone gained nothing.
A second guess was huge pages: this virtual machine hands free memory back to its host, so the first touch of a huge page takes 5 to 8 ms,
and page faults were a quarter to a third of the workers' time. But the run without them was no better.

What is left is 0.2 s in which new connections, the first takeovers and a collection share each worker's three threads.

## A busy standby looked like a failed one

After a day of changes, stampedes on small machines seemed slower than 87dad97's. These runs were `paddock bench stampede --large-mb 50 --cores 6`
on four virtual machines of 8 cores, with the builds in turn on each. Each figure is the median of the longest wait of a quiet tenant, in ms, with its range.
The same build varies twofold there, so only the rows with many runs say much.

| | Kill | Runs | Others' p99 | Pause | Runs | Others' p99 |
|---|---|---|---|---|---|---|
| 87dad97 | 2,571 (1,555 to 5,888) | 16 | 910 | 4,597 (3,824 to 6,787) | 9 | 1,573 |
| Before | 3,237 (2,087 to 4,677) | 17 | 1,196 | 5,626 (4,412 to 6,931) | 9 | 1,835 |
| **Requests stay at the standby, and token keys are derived once** | 2,783 (1,840 to 4,976) | 11 | 893 | 4,238 (3,569 to 6,493) | 5 | 1,409 |

The profiles of the two builds were alike. A dump of a surviving worker's goroutines showed 1,700 watches, of which 300 were asking who writes.
They watched attempts at a *standby*, which had thousands of takeovers to do, and so was late for a probe. The answer was "no live writer",
which was true of the dead one. Since [look-ups stopped opening tenants](routing.md), that answer makes a watch give up, and so the request went to the other standby too.
87dad97 gave up only for a successor. That rule is back for a worker that stands in, and its watch starts after 2 s rather than 0.1 s. If it really
has failed, the transport's silence ends the attempt. The resends themselves weren't counted.

Checking 8,000 new tokens was 6% of the workers' time, and over a third of that was deriving the same public key. The two changes weren't measured apart.

| Also tried, with a kill | Longest wait | Runs | Others' p99 | |
|---|---|---|---|---|
| Before, with a fixed number of threads | 2,441 to 5,830 | 3 | 614 to 2,294 | Our first suspect |
| Before, with gates a hundred times as wide | 3,174, 3,573 | 2 | 999, 1,606 | Our second |
| Before, with no huge pages | 3,207, 6,595 | 2 | 1,376, 2,982 | |
| 128 takeovers a tick, not 32 | 2,690 to 5,072 | 4 | 1,573 to 3,244 | Worse for everyone |
| Four threads for each worker, not two | 2,249 to 4,000 | 3 | 745 to 795 | |
| `GOGC=800` | 1,961 to 2,380 | 4 | 184 to 745 | Better, but the heap would always be three times as large |
| No collection while goroutines surge | 2,045 to 3,491 | 6 | 696 to 1,262 | Within the noise, on 12 cores too. In history as "Put off collections during a surge of goroutines" |

The last two rows suggest that `GOGC=800` gains by memory that was touched before, and not by fewer collections. A surviving worker's heap and stacks
grow by about 400 MB, and first touches are a fifth of its time. No one allocation is over a tenth of that: the largest are index nodes, connections' buffers and stacks.

The other bound is the pacing. Once a takeover lasts longer than a tick, a worker starts 1,280 a second, so its third of 8,000 takes 2.1 s.

### What is left of the gap

On 12 cores of a busy machine, a kill was still slower than with 87dad97 in five pairs of six, by about 0.2 s. There, unlike on the virtual machines, the number
of threads showed. In three rounds, the longest wait was 1,228, 1,092 and 1,170 ms with every process's threads fixed at its cores, 1,558, 1,578 and 1,199 with threads that follow the load,
and 1,454, 1,449 and 1,224 for 87dad97. We then gave a worker all its threads for 3 s once 16 requests waited for their tenants. In four pairs on a busy machine the longest wait was
3,667, 1,303, 1,295 and 1,580 ms with that, and 1,830, 1,411, 1,279 and 1,331 without, so it was dropped. The stores' threads weren't tried.

[Bystanders in a failover](bystanders.md) goes on from here.
