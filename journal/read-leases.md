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

## Simulated machines

Two clocks count as two only if their boot ids differ, so a cluster on one machine has no read leases. `PADDOCK_SIMULATED_MACHINE` gives a process a name of its own.
The benchmarks and `paddock verify` set it for the nodes that they start, and the benchmarks say so in their output. `paddock dev` doesn't, since to suspend a laptop's virtual machine would stop both clocks.

## How it is checked

The simulation's callers and workers have clocks that freeze, and half of the workers' clocks run a sixteenth fast. In a test build, a real process leaves out of its clock any gap of over 60 ms while its plan says so.
It has to find the gap itself: told from outside, it would answer a few requests with the true time first.

| Switched off | The simulation notices | `paddock verify` notices, with a script | With random faults, in a minute |
|---|---|---|---|
| `h1` | Yes | Yes | Yes |
| `h1-inherited` | Yes | Yes | No |
| `h2-own` | Yes | Yes | Yes |
| `h2-caller` | Yes | Yes | No |
| `h3` | Yes | With `h1` off too | Not tried |
| `h5` | Yes | Yes | Yes |

A real writer drains its transactions before it sleeps, and a second takeover within 300 ms of a change of standbys can't be arranged reliably. So `h3` is tried on a read lease that never runs out. With `h3` on, that cluster still keeps every promise.

A silent writer is replaced only after a second, by when any read lease has run out. So no existing fault could notice that H5 was missing. The fault `overtake` has the writer's port refuse the other nodes, which then take over at once.
