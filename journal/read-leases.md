# Read leases at the writer

[The plan for lending the write turn](lent-turn.md) needs a confirmation that lasts for a short time. This entry is about building that at the writer, where it is useful by itself.
The rules are [H1 to H5](../docs/internals/protocol.md#read-leases).

## The problem

Every answer that has no record of its own waits for a standby's word (C5). An ORM's transaction has six or more such answers, and holds the write turn throughout.
A caller in the writer's zone so pays a trip between zones for each statement. A caller in another zone pays that trip anyway, and its proxy also asks a standby each time (R3).

## What was built, and where it differs from the plan

| The plan had | It has | Why |
|---|---|---|
| Two new messages, `Grant` and `Granted` | A list of replicas in the round of confirmations (R1) | Rounds already batch all tenants, spare the second standby, repeat lost questions and obey W4. The one new rule is that only the answer to that very round grants, since a later round's answer confirms a read whose question was lost |
| The grant is asked for when `BEGIN` arrives | When its answer is ready | A `BEGIN` that queues follows a commit, and its first statement must wait for that commit (C4). That takes a trip and an fsync, so the grant's trip is hidden anyway. The engine then needs no hook, and a read lease doesn't age in the queue |
| A renewal every 100 ms | A statement renews one that is 100 ms old | A renewal needs a later reading of the caller's clock, and only a request brings one |
| The answer tells the proxy that there is a read lease | The proxy remembers, for each worker, whether the last statement in a write turn needed a confirmation | It keeps no state for a transaction. A wrong guess costs one needless question, or one that is asked late |
| A takeover's wait goes by how it went on | It goes by all answers, even those that come later | A move goes on with the writer's answer, and may hear from a borrower only afterwards |

Only the standby that a round hurries is asked for the grant. The spare may get its message 400 ms later, and would then keep a takeover waiting for a read lease that had long ended.

A plain `BEGIN` has the turn in reserve while it only reads. It gets no read lease until it writes, so a transaction that only reads is confirmed as before.

The model let a second standby's word count under a full head only after the grant. With rounds it may come first, so the model now allows that, and the rules still hold.

## What it gains by itself

These runs are from before loans. "Without" is the same program with no reading of the caller's clock. They are `bench app --cores 8 --zones 1ms`, with 8 s for each run and the two programs in turn.
Other work shared the machine's disk, caches and hardware threads, so each cell has every run, and only the ratios mean much.

| Load | | Without | With |
|---|---|---|---|
| One tenant, 16 clients in any zone, flat out | Transactions a second | 75, 77, 82 | 89, 93, 95 |
| `mix@800` on 300 tenants, from the writer's zone | A transaction's p50, ms | 15.4, 18.9, 31.5 | 10.6, 11.9, 12.8 |
| | Its p99 | 36, 79, 1,491 | 22, 22, 35 |
| The same from any zone | p50 | 15.2, 17.9, 19.2 | 16.9, 17.2, 20.0 |
| | p99 | 31, 39, 47 | 44, 55, 65 |
| The same again, with the data in memory, and "with" first | p50 | 14.7, 15.9, 16.0, 19.2 | 12.5, 14.3, 14.6, 28.4 |
| | p99 | 28, 33, 33, 46 | 20, 28, 32, 130 |

So a hot tenant commits about a fifth more, and a transaction from the writer's zone takes about a third less. With callers in any zone the gain is lost in the noise, which the reads showed too: the two series disagree on its sign.
That is as the plan expected. A caller in another zone crosses to the writer for each statement anyway, and only a loan removes that.

## What it costs

A scratch program put 40 tenants on one of three workers, and timed a write to each every 10 ms. Half were busy, with a transaction of four statements every 50 ms, and the others had one every 2 s.
Each cell is the longest wait of the median busy tenant, and then of the worst of all, in ms, in each of three runs.

| The writer | With no read leases | As first built | Once a record gives the read lease up |
|---|---|---|---|
| Is killed | 33 and 42; 37 and 42; 34 and 54 | 327 and 339; 319 and 323; 297 and 322 | 29 and 66; 40 and 54; 35 and 41 |
| Is paused | 1,291 and 1,309; 1,284 and 1,298; 1,434 and 1,441 | 1,316 and 1,324; 1,287 and 1,297; 1,299 and 1,305 | Not run again |
| Moves each tenant | 21 and 23; 27 and 30; 17 and 17 | 28 and 39; 9 and 12; 8 and 14 | Not run again |

A move and a pause cost nothing. But as planned, a kill took ten times as long for every tenant that had begun a transaction in the last 320 ms, though nearly all of those had committed.
So the writer now gives its read lease up with each record, and the record tells the standby. That needs no message, only the number of the last round, so that a late copy of the record ends no later grant.
A tenant whose transaction is open at the kill still waits for up to 320 ms, and a tenant that is always in one always does. None of these runs met one.

A takeover that finds two members restarted waits all 320 ms, even with no transaction, since a restart forgets grants. It keeps its place in the schedule meanwhile. That cost wasn't measured.

## Simulated machines

Two clocks count as two only if their boot ids differ, so a cluster on one machine has no read leases. `PADDOCK_SIMULATED_MACHINE` gives a process a name of its own.
The benchmarks and `paddock verify` set it for the nodes that they start, and the benchmarks say so in their output. `paddock dev` doesn't, since to suspend a laptop's virtual machine would stop both clocks.

## How it is checked

The simulation's callers and workers have clocks that freeze, and half of the workers' clocks run a sixteenth fast. In a test build, a real process leaves out of its clock any gap of over 60 ms while its plan says so.
It has to find the gap itself: told from outside, it would answer a few requests with the true time first.

| Switched off | The simulation notices | `paddock verify` notices, with a script | With random faults, in one or two minutes |
|---|---|---|---|
| `h1` | Yes | Yes | Yes |
| `h1-inherited` | Yes | Yes | No |
| `h2-own` | Yes | Yes | Yes |
| `h2-caller` | Yes | Yes | In one run of two |
| `h3` | Yes | With `h1` off too | No |
| `h5` | Yes | Yes | Yes |

A real writer drains its transactions before it sleeps, and a second takeover within 300 ms of a change of standbys can't be arranged reliably. So `h3` is tried on a read lease that never runs out. With `h3` on, that cluster still keeps every promise.

The same kind of script shows the rules of loans: `h3-return`, `h4`, `n2`, `n3-loan`, `n3-answers` and `n4`, and `h2-caller`, `h5` and `receipts` at a borrower.
N1 has no switch, since a lent stream simply keeps the write turn. The token and the empty `COMMIT` are the writer's ordinary checks. `h2-own` can't show at a borrower, which also returns any loan that is 300 ms old.

A borrower's steps are microseconds apart, so no signal from outside can aim at one. A test build therefore stops itself at the step that its plan names, and the verifier then kills it, leaves it paused or cuts it off.
115 such faults under load broke no promise. One of those runs failed for another reason: on a starved machine, the verifier's own long transaction held the write turn for 10 s. It now ends by time, and not after a count of statements.

A silent writer is replaced only after a second, by when any read lease has run out. So no existing fault could notice that H5 was missing. The fault `overtake` has the writer's port refuse the other nodes, which then take over at once.
