# Lending the write turn

**This is the plan from before anything was built.** [The protocol](../docs/internals/protocol.md#loans) has the rules as they are now. [Loans](loans.md) came out simpler: the borrower sends a transcript, and never a change.

## The problem

An ORM sends a transaction in seven to nine requests. Each crosses zones, and the tenant's write turn is held throughout. Those trips are [two thirds of a transaction's time, and nearly all of the commits' tail](where-the-time-goes.md).
Applications send each page from any zone, so moving the writer isn't enough. But an open tenant has a member in each of three zones. So the writer can *lend* its turn to the standby in the caller's zone,
which runs the statements on its own pages. The writer alone checks and appends the result.

That gains nothing by itself, since C5 makes each statement cross zones too. To skip C5 was once rule C7, which [served a revoked token](bugs/replaced-writer-serves-reads.md). So a confirmation must last for a short time, and whoever would overtake it must wait that long.

A throwaway prototype measured the options at 300 commits a second, with zones 1 ms apart. It handled no fault, and each figure is the best of four noisy runs, so trust only the ratios.

| | A transaction's p50 and p99, in ms | One tenant's transactions a second |
|---|---|---|
| PostgreSQL 15 | 11.1 and 16.9 | |
| Release 0.5.0 | 12.4 and 20.0 | 100 |
| Confirmations that last, at the writer only | 11.8 and 22.3 | 136 |
| Loans, with each statement confirmed | 12.9 and 18.9 | 96 |
| **Both** | 5.4 and 9.9 | 302 |

## The words

A confirmation that lasts is a lease in the field's usual sense: a right that its *grantor* gives to a *holder* for a time. The first design called it a "grace", but a grace period is usually the wait that comes afterwards.
We call it a **read lease**, always with both words, since all that it allows is to answer from a snapshot. "Lease" alone stays the fencing number, which never expires. No commit, and no read outside a transaction, rests on a read lease.

The *caller* is the proxy or one of our clients. The holder is whoever has the turn: the *borrower*, or the writer itself for a caller in its own zone.

## The rules

### Loans

These keep the data safe, and use no clock.

- N1. The writer may lend the write turn to a standby. A loan is named by its tenure and a number that the tenure never uses again, and it gives the log's position. While it *stands*, nothing else changes pages.
  Records that take no turn may still be appended. The writer may end it whenever H4 allows. It ends with the tenure, but outlasts a change of standbys (T6).
- N2. The borrower runs one transaction, on pages whose position has the loan's txid **and hash**. Its answers wait for C4, as under C8. It stores nothing of the loan, and its pages take only the log's records, never its own draft.
- N3. Every `COMMIT` goes to the writer, with the loan's name, the key, the answer and any change. The writer accepts it only if that very loan stands, no receipt has the key, and the token and limits allow it now. That ends the loan.
  A change is then appended as any other. A `COMMIT` with no record waits for C5.
- N4. Once a borrower has sent a `COMMIT`, only a writer may say that the transaction was lost. It looks for the receipt (E3), ends the loan if that stands, and waits for C4 and C5.

### Read leases

These keep a transaction's statements from being answered after a later commit or a revocation.

- H1. The holder of the turn may ask that a confirmation (C5, W4) also grant it a read lease. A borrower's grantor is the writer, and the writer's is a standby, never storage. The grantor notes the time.
  The read lease is for one transaction, and lasts 300 ms from when it was **asked for**. A borrower uses it only once it has the settings that the writer had at the grant.
- H2. A caller puts its clock's name and reading in each request. A statement other than `COMMIT` needs no confirmation if the holder's own clock **and** that reading are both within the read lease.
  The caller's 300 ms count from a reading of the same clock that the holder had before it asked. That clock must be on another machine. Every other statement is confirmed as today.
- H3. A read lease ends when its holder's replica closes, even by T6. It also ends before the holder returns the loan, or sends a cold head or a tombstone.
- H4. For 320 ms after a grant, the writer doesn't end the loan, change the settings, or send a cold head or a tombstone, unless that very loan is returned. It grants no more while one of those waits.
- H5. A fence's answer says what is left of the member's 320 ms, and to whom it granted them. A takeover waits **before it sends its head** (T5):

  | If it went on by | It waits for |
  |---|---|
  | T2(a), as T6 and moves do | What the writer reports, unless it has also fenced that borrower, intact |
  | T2(b) | The longest that the standbys report |
  | Any other way: T2(c), P3 or W3 | All 320 ms, since a member that isn't intact has forgotten its grants |

The 20 ms allow for clocks whose rates differ by a sixteenth, as in A4. Workers use `CLOCK_BOOTTIME`.

### Trips between zones

| | Today | With a loan | At the writer, with a read lease | With a loan, under a full head |
|---|---|---|---|---|
| `BEGIN IMMEDIATE` | 1 | 1 | 1 | 2 |
| Each statement | 1 | 0 | 0 | 0 |
| `COMMIT` | 1, and an fsync | 1, and an fsync | 1, and an fsync | 2, and an fsync |
| All, with six statements | 8 | 2 | 2 | 4 |
| Of those, with the turn held | 7 | 1 | At most 1 | 2 |

Two is the least. `BEGIN` must hear from a second member with no clock, and `COMMIT` must reach a second disk. The borrower's own replica is that second member for both (C8).
To have only one fsync in the wait, the writer must send the record back at once, and not after its own fsync as a quiet writer does today.

### The costs, which the guarantees must state

- If the holder's machine and the caller's both freeze with their clocks stopped, a transaction that has begun may get more answers from its snapshot, even under a token that was revoked meanwhile. It can't commit, even with no change.
  **One** grantor or successor whose clock runs over a sixteenth fast has the same effect, since it cuts the wait short.
- A borrower that dies delays its tenants' writes by up to 320 ms, and its open transactions are lost.
- **So does a writer that is killed,** for tenants that began a transaction at it in the last 320 ms. One that falls silent adds nothing, since it takes a second to notice that. A takeover by H5's last row always waits.

## What the model shows

`model/loan.go` and `model/readlease.go` both run on top of `model/worker.go`. So takeovers, T6, sleep, full heads, old and empty disks, removed workers and copies that answer a fence are that model's own steps.

```sh
go run ./model -trace -run '^(loan|readlease)/'   # 54 cases: 80 s on 3 cores, and 1.5 GB
```

The tests run all but the three largest. The loans' model has no clock at all, so it also shows what holds when every clock is frozen or wrong.

| The rules hold in | With | States |
|---|---|---|
| `loan/ok/one-lease` | 2 loans under one key, and 3 records | 47,574 |
| `takeover` | 2 leases, 2 loans, 1 record | 807,786 |
| `two-records` | The same with 2 records, and only the writer restarts | 4,149,641 |
| `two-records-and-restarts` | The same, and all restart | 16,996,664 |
| `three-leases` | 1 loan, 1 record, no restart | 15,376,240 |
| `sleep-and-delegation` | 1 loan, and a checkpoint or a cold head | 4,580,199 |
| `full-heads` | 1 loan, marks that come and go, and copies of workers | 966,485 |
| `readlease/ok`, `two-ticks` | 2 leases, either holder, sleep, and P3. A read lease lasts one tick, or two | 90,760; 184,127 |
| `frozen-holder`, `frozen-caller` | One clock misses any ticks | 239,033; 234,742 |
| `both-frozen-at-cost` | Both do, and no transaction begins on a stale snapshot | 470,636 |
| `strangers`, `full-heads` | Other directories, or copies, answer fences. The holder's clock may freeze | 21,517; 173,257 |
| `three-leases`, `three-leases-and-restarts` | A takeover follows a change of standbys | 2,199,697; 8,876,831 |

Each case below has a counterexample. A search stops at the first, so its count varies a little between runs.

| Rule | Weakened so that | What breaks | States |
|---|---|---|---|
| N1 | A restore or a migration takes no turn; each tenure numbers its loans from 1 | An empty `COMMIT` succeeds on old pages | 62; 820,000 |
| N2 | The borrower uses the pages that it has; or compares only the txid | It runs on other pages than the writer's | 42; 740,000 |
| N3 | Any change is good | A commit overwrites one that it hasn't seen | 320 |
| | A change is good if the log hasn't moved | A transaction that was called lost commits | 340 |
| | The writer looks for no receipt | A transaction that is run again applies twice | 1,700 |
| | Only the borrower checks the token | A revoked token commits | 310 |
| | An empty `COMMIT` is answered by the borrower; without its loan; or without C5 | It succeeds after a later commit or a revocation | 60; 61; 100,000 |
| N4 | "Lost" leaves the loan standing; needs no C5; or comes from the borrower | A transaction that was called lost commits | 340; 160,000; 350 |
| H1 | One confirmation lasts for ever; or counts from its answer | A statement is answered after a later commit or a revocation | 7,900 each |
| | The next transaction inherits it | With both clocks frozen, one begins on a stale snapshot | 25,000 |
| | Storage grants it; or two members do under a full head | A superseded lease answers | 15,000; 84,000 |
| | The borrower may lack the settings | A revoked token works | 3,700 |
| H2 | Either clock is enough; or the caller's counts from a later reading | One frozen machine lets a late statement through | 9,100 each; 22,000 |
| | Nothing is weakened, and both are frozen | The same: this is the first cost | 7,900 |
| H3 | It outlasts a fence; T6; or a cold head | A superseded lease answers | 45,000; 670,000; 36,000 |
| | It outlasts the loan's return | A statement is answered after a later commit | 4,800 |
| H4 | The writer ends a loan at once; or takes any return for this loan's | The same | 3,700 each |
| | A revocation doesn't wait | A revoked token works | 3,700 |
| | A cold head doesn't wait | A superseded lease answers | 42,000 |
| H5 | There is no wait after T2(a); after T2(b); or only for one standby | The same | 31,000; 20,000; 24,000 |
| | Only intact members' reports count | The same | 33,000 |
| | T6 doesn't wait; or the wait comes after the head | The same, at the next takeover | 1,000,000 each |

`model/loan_test.go` checks that the rules allow something: a loan commits, and a read lease is held, under a full head and after a change of standbys.

## What changed from the first design

The first design had a model of its own, without disks or real takeovers. In it, pairs of workers renewed "graces" in R1's rounds, for all their tenants at once.

| It had | Now | Why |
|---|---|---|
| A grace for each pair of workers | A read lease for each transaction, which comes with `BEGIN`'s confirmation | R1 and its rolls stay as they are. A standby needs no rule for catching up after a gap. A takeover waits only for tenants that had a transaction |
| The writer held back every answer, delegation and head until the borrower had taken the record | H4: it delays the few acts that could overtake the borrower | An answer's way out, C8 and checkpoints don't change, and there is no message to recall a loan |
| The proxy tracked rounds, and judged each answer | H2: the caller only sends a reading, and the holder judges | The caller keeps no state, so a header is enough for a JavaScript client. It needs no trust either, since the holder's own clock still binds |
| No graces under a full head | They follow W4, as any confirmation does | Clusters that commit on three disks gain too |
| A restarted member reported a whole grace | H5's last row | That also covers a removed worker, another directory and a copy, which report nothing true |
| A loan ended with its lease | It ends with its tenure | Standbys are swapped at leisure (L1), which must lose no transaction |
| The writer compared a checksum before it appended | That is no rule | Nothing breaks without it. Keep it as an assertion against bugs |

Three counterexamples are worth knowing before you build:

- **A txid doesn't name pages.** A writer appends a record that no standby takes. A takeover drops it, makes that worker a standby, and gives the txid to another record. Its pages now have the right txid and the wrong content. So N2 compares hashes.
- **The wait must come before the head.** A writer replaces its borrower by T6, and remembers its grant. The next takeover finds a head that names neither that standby nor the grant, and waits for nothing.
- **Two members aren't enough under a full head.** A takeover hears from one standby and from a copy of the writer (W3). The real writer and the borrower are unfenced, and could renew for ever.

## Wrong guesses

- **That a read lease would need no wait at a takeover,** since T2(b) fences the borrower. That is so for borrowers. But a third of the callers are in the writer's zone, and T2(b) doesn't fence the writer. Hence the third cost.
- **That a `COMMIT` must find the log where its loan left it,** as the prototype required. Receipts and settings take no turn, so it may have moved. The writer gives the txid.
- **That the model could let a holder's restart keep its read lease,** to be on the safe side. The rules held, but a weakened H5 then failed for that reason and not for its own. N2's first counterexample was as unreal: it gave a standby a record that it had never taken. Read the traces, and not only the verdicts.

## What the model leaves out

- The two models are separate. The one of read leases has one transaction and no records, and takes any lease that serves to have overtaken it. Clocks run at the true rate or stop.
- It doesn't show that anything ends in time: the queue's order, drains, timeouts, and H4's last sentence. Safety needs no drain, but J4 does.
- Limits are taken to be checked where the token is. A restore and a migration are just records that change pages, a move is a takeover by T2(a), and a tombstone is a cold head.
- Receipts never expire (E5), and an empty `COMMIT` leaves none. Named tokens and keys are ended at every worker, so a borrower must check them as a writer does. It needs a term too (A1).
- It has no pages, memory, cursors or feeds, and no transaction that moves to the writer halfway.

## How to build it

Each step is useful alone. Paths are under `internal/`. New messages and fields wait for level 4, or for the next one if 4 has been released by then.
**H5's wait must not ask for the level,** since a grantor may learn of a rise before the takeover does.

### 1. Standbys keep pages

Chosen standbys apply their own log with `worker/replay`, and follow checkpoints. That replaces the leads to standbys in `worker/tenant/warm.go` and `worker/pages/follow.go`, though a move's target still needs them.
The pages carry a `lease.Pos`, and are dropped if a new lease's log doesn't continue it (N2). They count against `--memory`, go to contended tenants first, and are evicted first.
The prototype took 56 to 80 µs to apply a record, and 230 kB for each tenant, so 16,000 standbys can't all have them. [As built](standby-copies.md), it takes less of both.

### 2. Read leases at the writer (H1 to H3, H5)

| Where | What |
|---|---|
| `clients/delivery`, `base/mux`, `clients/js` | The reading: the machine's boot id, an id of the clock, and milliseconds. It is taken after the request has reached the caller, never from a cached time. It needs a new version of `mux`, and a header for HTTP. A caller that can't name its machine sends none |
| `base/call` | `Request` carries the reading. `Answer` says that the turn's holder has a read lease, so that the proxy skips R3's question |
| `worker/replication/protocol` | `Grant{To, From, Round}` and `Granted`, which name the replica and count as C5's word. The replica keeps its last grant's time. `FenceReply` gains `Left` and `Holder`, and `takeover.go` waits before T5 |
| `worker/tenant/exit.go` | One more kind of `proof`, for a statement in the turn that ends no transaction. C4 and `mayShow` still apply |
| `base/timing` | 300 ms, 320 ms, and a renewal every 100 ms while the transaction is open |

Ask for the grant when `BEGIN` arrives, and not when it gets the turn, so that the trip overlaps the queue.

### 3. Loans, for contended tenants (N1 to N4, H4)

Put the decisions of both sides in one package with no I/O, such as `worker/tenant/loan`, so that the simulation runs them.

| Message | Fields |
|---|---|
| `Borrow`, to the writer | The replica, and the header of the request that begins the transaction. It queues for the turn as that request would |
| `Lent` | The loan, the position, C8's condition, and whether a read lease is granted. Or a refusal, and the standby forwards the request as today |
| `Renew`, `Renewed` | The loan, and a round. The answer has the settings' position, C8's condition, and whether it grants. Without a grant it confirms one statement |
| `Return` | The loan. For a `COMMIT`, also the request's header and hash, the answer and the change. The reply is an ordinary `call.Answer` |

| Where | What |
|---|---|
| `worker/engine` | A loan holds the turn in `fair.Queue`. A standby's database runs only borrowed transactions. The baton names the loan and the borrower. A stream that the writer holds isn't lent |
| `worker/tenant` | `Return` goes through the receipts, `mayAppend` and the one exit, so limits, feeds and backups see an ordinary record. A loan counts as a `lifecycle.Transaction`, and `HoldWrites` stops new ones |
| H4's gate | It stands before `appendSettings`, `revokeAsStored`, a cancelled transaction, and the last head of a sleep, a delete or **a purge, which doesn't drain** |
| `worker/front/router`, `clients/delivery` | `BEGIN IMMEDIATE` goes to the member in the caller's zone, and later requests to the baton's borrower. If that fails or doesn't know the loan, they go to the writer (N4) |

The writer ends a loan after 320 ms with no `Renew`. The borrower applies the transaction's usual timeouts.
A transaction that meets DDL, or outgrows a record, should return its transcript and go on at the writer under the same turn. Model that first.

### 4. Loans wherever there is room

Give pages to the other tenants' standbys while memory is spare. Then compare the result, on the same traffic, with locality alone and with concurrent transactions.

### What the checks must notice

Give each of these a switch in `base/fault`, and show that both `lab/sim` and `paddock verify --off` notice it. Both need a pause that also stops a node's or a proxy's clock, and a way to declare simulated machines.

| Switched off | Fault | The promise that must fail |
|---|---|---|
| N1, N3's loan | Hold a `Return` until the loan has ended and another write or a restore has committed | *no acknowledged write is lost* |
| N2 | Depose a writer that has an uncommitted record, and lend to it | *no answer shows a commit that later disappears* |
| N3's receipt | Drop the answer to a `Return`, and run the transaction again under its key | *no write is applied twice* |
| N3's token, and its empty `COMMIT` | Freeze holder and caller, revoke, and commit | *a token allows what it says* |
| N4 | Hold a `Return` until the resend has been refused | *a refused, failed or rolled-back write never applies* |
| H1, H2, H4 | Cut the borrower off from the writer, or freeze one of the two clocks, and revoke | *a token allows what it says* |
| H3, H5 | Cut the holder off from all but its caller, and at once force a move, a sleep or a change of standbys | *a superseded lease answers no later request* |

With every rule on, kill, pause and cut off the borrower after each of the messages. The verifier may excuse a late answer only if both clocks were frozen, its transaction had been answered before, and it didn't commit.
