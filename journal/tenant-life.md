# A tenant's life as one state machine

## The problem

At its writer, a tenant could be opening, checkpointing, going to sleep, moving or being deleted, and several of those at once. Nothing said which. Five locks, four flags and three counters
said it between them, and most had come with a bug:

| Bug | What it added |
|---|---|
| [A long migration never ended](bugs/long-migration-never-ends.md) | The counter `working` |
| [A slow fork got 504](bugs/slow-fork-of-idle-tenant-gets-504.md) | The flag `dozing`, to be raised before that counter was read |
| [A handover lost a short transaction](bugs/handover-loses-short-transaction.md) | The counter `inside` |
| [A move dropped a delegated answer](bugs/move-drops-delegated-answer-of-commit.md) | A second use of the flag `moving` |
| [A sleep did the same](bugs/sleep-loses-commit-of-reader-behind-proxy.md) | The flag `retiring` |
| [A slow target held up forks](moves.md#a-target-with-a-slow-disk) | The lock `moves` |

The simulation could have found none of them. Its tenants opened at once, slept in one step, and were moved only by force. Lending the write turn, and letting peers pull a sick worker's tenants, would each have added more.

## Options

1. **A goroutine for each tenant, with a mailbox.** Every request would pass a channel, and 8,000 open tenants would each keep a stack. Not built.
2. **A machine under one mutex, with effects and callbacks,** as in `protocol`. A request would take that mutex twice, and several event loops will soon serve one tenant. The effects here also block for seconds,
   under their caller's context, so each would need a goroutine and a way to cancel it. Not built.
3. **A machine that hands out steps,** as `routing.Trip` does, with its phase and its counts in one atomic word. Chosen.

A job asks for its next step, and says how the last one went. So a real job stays one goroutine with one context, and a simulated one is a chain of events. Each kind's steps are one row of a table.
The four queues inside the machine are the old locks, taken in the same order and one at a time. To grant all of a job's at once would be simpler, but a sleep that waits behind a slow offer would then hold up checkpoints.

| | Before | After |
|---|---|---|
| Locks for its life | 5 | 1, which no request takes |
| Flags and counters | 4 and 3 | One word |
| Atomic additions for a request, and for one in a transaction | 2, and 4 | 2 |
| Callbacks in the host's `Config` | 12 | 3, and three interfaces |

To admit a request and let it go takes 17 ns, and allocates nothing. We also ran 96,000 reads and as many writes through three workers in one process, eight times for each build, on a busy machine.
The medians were 18.8 µs of CPU for a read before and 20.8 after, and 30.9 and 30.1 for a write. Runs of one build ranged from 15 to 27 µs for a read, so that can't tell the two apart. The fewest allocations were the same.

It saves no lines. The machine and its driver are longer than the locks that they replace.

## What changed on purpose

- A job that waits is refused as soon as its tenure ends. It used to get its lock, and then fail.
- A move that has succeeded keeps its place until the fence arrives, or for 750 ms. Its timer could otherwise resume the writes that a later sleep had just held. The protocol would have refused that sleep's head, so nothing could be lost.
- A purge, like any other drain, leaves no answer's wait to others.

## Wrong guesses

**That every request should count until its answer leaves.** A poll of a tenant's state or of its feed runs for microseconds, and then waits a round trip for a standby. If that wait counted, a few pollers would leave the tenant
hardly a moment in which to be found idle. Polls now add nothing to the word.

**That a poll then needs no gate.** A feed's poll that met a sleep was refused, and its router would have tried other workers, which [may wake the tenant](bugs/polled-feed-wakes-idle-tenant.md). No test noticed, and no release had it.
It waits again, and `TestATailWaitsForASleepThatHasBegun` shows that.

## In the simulation

Every simulated tenant now runs the machine. But a drain would hide faults of the protocol: a tenant that delegates nothing can't show that `r4-closing` is off. So in the earlier weathers the steps take no time and hold nothing.
Their first 300 seeds give the same counts of operations, faults and takeovers as before.

In the new, *orderly* weather, loading and storing call storage. Operators sleep, move, export, fork, delete and purge several times a second, short transactions get in the way, and the usual faults come on top.
30,000 seeds passed, with 571,676 faults, 666,806 sleeps, 263,587 moves and 26,500 deletions. They found no bug in the machine. With one of [its rules](../docs/internals/architecture.md#at-its-writer) switched off, these seeds noticed:

| Switched off | Seed | Seen as |
|---|---|---|
| J1, for writes or for other records | 7 | The log went on past the last checkpoint |
| J2 | 4 | Two jobs stored checkpoints at once |
| J3, the count or the gate | 4, 14 | An idle sleep under an operation |
| J4, the wait or the ban on delegating | 65, 53 | A short transaction was lost, with no fault |
| J5 | 458 | The tenant served, with its writes still held |
| J6 | 4 | The data was freed under an export |

It doesn't cover the engine's side of a drain, migrations, or the note that sends requests to a move's target.

One race is left, as before. An answer that was left to a proxy just before a drain began is lost if the proxy's question takes longer than the whole drain. A read-only `COMMIT` then gets `STREAM_EXPIRED`.

## What comes next

A write turn that is lent to a standby is a `Transaction` for as long as the loan lasts, so no tenant is idle under it. `HoldWrites` is where a drain must recall it, and `ResumeWrites` where it may be lent again.
A pull by a peer needs no new step: it is a takeover, which closes the machine in any phase.
