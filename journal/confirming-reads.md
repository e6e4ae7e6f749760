# Confirming reads with less waiting

**R1 is built. The rest is proposed: it is modelled, but not built and not measured.** `go run ./model -trace -run 'rounds|earlier|beside'` checks it, and prints each counterexample.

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

## What to build

| Package | |
|---|---|
| `worker/replication/protocol` | R2: the tenure gives the earliest version that a read may see, and keeps it through T6. R3: a question that lists a tenant's open replicas, for many tenants at once. R4: a wait for C4 alone, which returns the standbys' replicas |
| `worker/tenant`, `worker/pages` | R2 keeps the pages of each version from that one on. The schema, the count of migrations and the txid that the answer names are those of the version read. `exit.go` lets an unconfirmed answer out only to a caller with the credential, and marks it |
| `worker/front` | The route for R3's question, and a credential that permits only that and R4 |
| `clients/proxy` | Closes a batch before it sends its question. A marked answer never reaches the client, nor any cache, without its match. That decision is a function with no I/O |
| `lab/sim` | A proxy that runs that function, rounds that are lost and overtaken, and rivals' leftover replicas. Each wrong form above gets a switch in `base/fault`, and a seed that it fails |
| `lab/verify` | Cuts a writer off from everything but the proxy, writes through its successor, and reads through the proxy. It must fail with R3 off |
