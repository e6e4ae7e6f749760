# Confirming reads with less waiting

**All five rules are built. With zones 1 ms apart, reads meet their goal of 5 ms at the p99. Commits miss theirs: 17 ms for 10, and ORM transactions 32 for 25.** `go run ./model -trace -run 'rounds|earlier|beside|entrust'` checks the rules, and prints each counterexample.

## The problem

A read waits until all that it may reflect is committed (C4), and until a standby confirms the lease (C5). In 0.3.0 each tenant has confirmations of its own. A read on a busy tenant
waits for fsyncs that it needn't see. And through the proxy a read can cross between zones twice, first to the writer and then to a standby. Reads must stay linearizable, and trust no clock.

## One round for all the tenants that two workers share

- **R1.** A writer asks a standby for a numbered *round*, which names no tenant. The answer has the standby's start, and every replica of this writer's that it has closed, for any reason,
  unless a question has said that the writer knows. The round confirms a read if it was asked after the read arrived, this very start has acknowledged the replica's attach, and no answer so far has reported it closed.

`rounds/ok` holds in 1.2 million states: two tenants, three rounds, one restart, and messages that are lost, repeated and overtaken. Its invariant is that the replica was open at some time after the read arrived, which is all that C5 needs.

| Wrong form | What happens |
|---|---|
| `R1-round-in-flight` | The standby answers and is fenced. A read then arrives, and takes that answer |
| `R1-report-once` | The answer that reports the fence is lost, and the next is clean |
| `R1-any-start` | A restart closes every replica, and leaves nothing to report |
| `R1-before-attach` | The standby doesn't have the replica, so it reports nothing |
| `R1-only-fences` | The replica was dropped (F2) with no fence, as after a takeover that didn't need this standby |

### As it was built

`protocol/confirm.go` is the writer's part, and `roll.go` the standby's. Three things were settled while building it.

- **The model's "start" became a roll.** A standby can't tell when a writer's start has ended, so it couldn't know when to forget that start's list. It now keeps a list only while one of its replicas is open,
  under a random id that `Attached` carries. To the writer, a roll that has ended looks exactly like a restart, which the model covers. No list is ever cut short.
- **A list stays short without reads.** The writer asks one unhurried round within half a second of any attach, and its next question lets the standby forget what was reported.
- **A question leaves at the end of the [loop's round](one-loop.md#the-second-round-a-loop-of-our-own), and never waits for an earlier answer.** One question at a time would save packets, but would add
  up to a round trip between zones to each read. Either standby will do, so a read relies on one that is about to be asked anyway. The other is asked unhurried, as before.

The switches `r1-round`, `r1-repeat` and `r1-roll` are the first three wrong forms. A script in `confirm_test.go` gets a stale read with each, and the random simulation finds the first and the last by itself.
A standby no longer counts a stale read as a refusal, since it can't know that there was one.

An independent reviewer (a model) found that `TestZombieIsRefusedEverywhere` rightly counts two refusals and not four, since a round isn't refused. It still requires that the read gets no answer, as does `TestNoRoundConfirmsAStaleRead`.

## Reading an earlier version

- **R2.** A read outside a transaction may see any version from the highest of these, taken after it arrived: what the writer knows to be committed, what it has delegated, and what T4 had to cover for this lease.
  Its answer waits until that version is committed, and for C5 as before.

After a takeover, T4 covers the whole chosen log. After T6 it covers what was committed or delegated. `earlier/ok` holds with delegation and an old disk, in 5.9 million states with 2 leases, 2 records and 2 checkpoints, and in 24 million with 3 leases and 1 record.

| Wrong form | What happens |
|---|---|
| `R2-only-committed` | A standby has answered a delegated commit, and its acknowledgement is still on its way to the writer |
| `R2-not-recovered` | A read runs before the new lease has committed anything, and misses what the old one acknowledged |

The second of those counterexamples was found at once. The first was not, since the model's writer hears each acknowledgement in the step of its fsync. The check now lets it be unaware of all that it has delegated.

## The proxy confirms beside the request

- **R3.** After a read has arrived, the proxy asks a standby which replicas of the tenant it has open. It passes an unconfirmed answer on only if that standby vouches for the tenant's id, and for a replica that the answer names.
  The two may come in either order. Otherwise it asks again, by today's path.
- **R4.** A writer gives an unconfirmed answer only if its head is settled, and it hadn't stopped when it ran the request. The answer waits for C4, and names the tenant's id and the **standbys'** replicas in that head.
  The writer checks the token for each request, as today. A refusal is an answer like any other.

A later lease can have served before the read arrived only if the writer had stopped by then, or every standby was closed. R4 rules out the first, and R3 the second. That holds under [P3 and W2](overlapping-failures.md) too, since any two members are the writer or both standbys.

`beside/ok` holds in 560,000 states: two rivals under one number (T7), a move or a failover to a third writer with the same standbys, and a write and a revocation under either lease.

| Wrong form | What happens |
|---|---|
| `R3-lease-number` | The winner's replicas are fenced, and the next lease commits. The losing rival's replica is still open under the same number |
| `R3-any-replica` | The standby vouches for its replica of the next lease |
| `R3-asked-before` | A read joins a batch whose answer is from before the takeover |
| `R3-writer-vouches` | A takeover by T2(b) never reaches the writer |
| `R4-unsettled` | The losing rival answers from the cold checkpoint, and its own replica is open |
| `R4-stopped-writer` | A move fences only the writer, so the standbys still vouch for it |
| `R4-proxy-knows-token` | The proxy has seen the token work, and it has since been revoked |

## What the model leaves out

- Terms. A standby must answer a round or the proxy only during its term, and a writer give an unconfirmed answer only during its own (A1).
- Deleting a tenant and creating another of its name. To the model that is a later lease with a write. Replicas' ids already tell the two apart, so the tenant's id is a second guard.
- Transactions and cursors. Each of their requests needs its own proof, as in C5, and R1 or R3 may give it. R2 isn't checked for them, nor for anything that may write.
- The proxy's credential, and tokens that aren't a tenant's. A lease with no standby takes today's path.
- How the three combine. Each is checked against what the lease's model gives, and R2 inside it. A revocation is a record there, so R2 covers it if the token is checked against that version or a later one.

## How R2 to R4 were built

[The protocol](../docs/internals/protocol.md#commit-and-read) has the rules as they are in force. They differ from the proposal in these ways.

- **The proxy names the replica that it has asked about.** The writer leaves the answer unconfirmed only if its head has that replica, so a stale hint costs nothing but the old path. A replica's id is random and belongs to one tenant, so the tenant's id doesn't travel.
- **Each request has a question of its own, and only the packet is shared.** The loop already sends all of a round's frames in one write. So there is no batch to close, and `R3-asked-before` can't be written by accident.
- **The proxy is told nothing of zones.** It asks the standby with the shortest measured round trip, and counts the age of an unanswered question as one. So it leaves a paused standby within a millisecond or two.
- **After a no, or a few round trips of silence, it doesn't send the request again.** A transaction can't repeat a long answer, and a standby says no whenever the writer replaces the other. The proxy sends an empty pipeline, and passes the held answer on if the same tenure confirms that.
- **A standby doesn't vouch for a writer that it takes for down.** The simulation found the need at once: a removed writer whose clock stood still went on answering, with the word of a standby that it couldn't reach. The answers were fresh, but a removed worker must give none.
- **The credential is a scope of named tokens.** A fleet's plan exists before its cluster, so it and `paddock dev` get a signed token with that one scope.
- **Earlier versions are kept only where reads have met commits,** for 32 commits after the last such read, and never past the next survey. Only clients' own commits are passed over, so no read sees a schema from before a migration. A head that is being published counts as shown.

The simulation gets a stale answer with each of `r2-delegated`, `r2-recovered`, `r3` and `r4` off, and `paddock verify`'s checker catches `r3`. A quarter of that command's SQL now goes through a proxy.
An independent tester (a model) found that [a pipeline could go back a version](bugs/pipeline-goes-back-a-version.md). We had argued that the choice of version only rises, and were wrong.

## The proxy waits for a commit's second fsync

- **R5.** If the proxy's standby is much nearer than the writer, the writer answers after its own fsync. The proxy then asks that standby to meet the condition.

This is C8 with the proxy holding the answer, so we first gave it no case in the model. But the proxy's second question and its last resort are new, and an independent tester (a model) added one.
`entrust/ok` holds in 22,000 states: one record, a takeover, any number of power cuts, and one old disk. Each wrong form loses an acknowledged commit.

| Wrong form | What happens |
|---|---|
| `R5-first-verdict` | The standby was open when the request left, but is fenced before the record reaches it |
| `R5-writer-fsync`, `R5-standby-fsync` | The member that hadn't fsynced loses its power, and the other comes back with an old disk |
| `R5-by-txid` | The standby has the next lease's record under the same txid |
| `R5-any-tenure` | The last resort reaches a successor that never had the record |
| `R5-only-confirmed` | The last resort's answer proves the lease, but doesn't wait for the record. So an empty pipeline must rest on the writer's last txid |

### What the tester tried

No wrong answer was found. But on one machine no standby is nearer than the writer, so `paddock verify` reached R5 only by chance. A test build's proxy can now be told to act as if one were, and that command has it do so for half of its requests.

- With seven in eight requests sent that way, seed 501 kept every promise through 53 faults of workers and 2,030 leases. It had delayed links, slow and failing disks, repeated keys, transactions and WebSockets.
- `TestAProxyShowsNoCommitBeforeItsSecondFsync` slows all disks but one. It fails without the second question, without either fsync, or if the last resort doesn't wait for the record.
- With zones really 4 ms apart and no fault, the benchmark's mix had no failure, and its books were correct.
- Only the simulation drops all unsynced writes in a power cut, or has rivals under one lease number. It held for 8,000 seeds.

## What each rule gains

An idle machine with 32 cores ran the builds in turn, three times each, with fsync on a real disk. Each column adds one change to the one before it. The first is ad9fe1b1, and the others are one build with parts switched off. No request failed, and all books were correct.

```sh
run="taskset -c 0-19 paddock bench compare --cores 8 --dir /var/tmp --systems paddock --zones 1ms"
$run --tenants 1000 --large-mb 10 --warmup 2s --duration 5s mix mix@1600
$run --tenants 1 --large-mb 5 --clients 64 --warmup 1s --duration 2s orm    # and --concurrent orm orm@500
```

| Median (range) | R1 alone | R3 and R4 | And R2 | And R5 | Goal |
|---|---|---|---|---|---|
| **Flat out:** commits a second | 2,213 (2,096 to 2,275) | 2,905 (2,589 to 2,918) | 2,827 (2,738 to 2,914) | 2,874 (2,858 to 3,101) | |
| CPU µs a request | 237 (236 to 254) | 197 (194 to 224) | 200 (200 to 207) | 198 (184 to 201) | |
| **At 1,600 a second:** CPU µs a request | 255 (247 to 272) | 255 (250 to 266) | 253 (232 to 259) | 242 (237 to 242) | |
| Reads' p50, ms | 4.1 (3.8 to 4.2) | 2.4 (2.4 to 2.6) | 2.4 (2.2 to 2.8) | 2.3 (2.2 to 2.3) | |
| Reads' p99 | 9.0 (6.9 to 9.9) | 5.1 (4.6 to 6.6) | 4.9 (4.3 to 10.8) | **4.5** (4.3 to 4.7) | 5 |
| One-request commits' p50 | 5.2 (4.9 to 5.6) | 4.8 (4.7 to 5.4) | 4.8 (4.5 to 5.6) | 4.0 (3.9 to 4.0) | |
| Their p99 | 82 (56 to 124) | 19 (19 to 22) | 19 (18 to 38) | **17** (16 to 17) | 10 |
| ORM transactions' p50 | 30 (28 to 31) | 18 (18 to 20) | 18 (17 to 20) | 17 (17 to 17) | |
| Their p99 | 125 (89 to 156) | 35 (35 to 41) | 35 (32 to 72) | **32** (30 to 33) | 25 |
| **One tenant:** ORM transactions a second | 58 (53 to 60) | | 84 (78 to 88) | **86** (85 to 91) | 118 |
| The same, concurrent | 1,896 (1,886 to 1,970) | | 1,896 (1,548 to 1,980) | **1,974** (1,176 to 2,006) | 2,000 |
| Their p99 at 500 a second | 34 (34 to 34) | | 34 (34 to 38) | **34** (30 to 39) | 25 |

1,600 a second is 56% of the last column's peak, and 72% of the first's. The third round was disturbed, and has nearly all the worst figures. These runs are short, and have half of the baseline's tenants.

R2 shows no clear gain on the mix, where few reads meet a commit. It does on one tenant: with `--concurrent mix@300` on a busy machine, reads' p50 fell from 3.0 ms (2.4 to 3.5) to 1.9 (1.9 to 2.0), and their p99 from 11 (5.9 to 12) to 4.4 (4.3 to 4.4).

## What is left

- **The write turn sets both commits' p99s.** Each is its own median plus about one transaction's hold on the turn, 13 to 15 ms. That hold is seven round trips, and each takes about 1.8 ms, of which 1.07 is the distance.
  The rest is the relay, the generator, the proxy and the worker each waking and taking their turn. [Quicker helpers, and putting such requests first](one-loop.md#what-gained-nothing), didn't shorten it.
- **Twice 0.3.0's rate on one tenant is close to the floor.** Seven bare round trips allow 133 a second. A proxy in the writer's zone gains nothing, since each statement still needs another zone's word.
- **Concurrent transactions remove that wait, but we have only one quiet run of the mix with them.** At 1,500 a second, with the disk in memory and before R5, its p99s were 4.1, 6.5 and 22 ms.
  The machine was busy for the other two. One had 8.6, 11 and 40. The other fell seconds behind, and about 300 requests were refused for want of memory for open transactions, which [a later entry explains](write-turn.md#the-refusals-with-concurrent-transactions).
- **A proxy's first two requests for a tenant take the old path,** since only a shared connection names the standbys. Cursors and requests over 32 KiB always do.

## A wrong guess

We first took R5 back (04067cba). In two runs on a busy machine, with the disk in memory, it took 7 to 8% more CPU and shortened no p99. On the idle machine it shortened commits in all three rounds, and cost no CPU.
Those two runs also had R3 costing 5 to 8% more CPU than R1 alone, mostly at the proxy, which the idle machine didn't show either.
