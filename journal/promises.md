# What is promised, and what judges it

An independent check of all that was added since release 0.1.0, by someone who wrote none of it. [The guarantees](../docs/internals/promises.md) list
the promises. This entry asks of each whether anything judges it *under random faults and load*, since scripted tests had passed
for every feature in which a bug was then found.

## The promises

"Verifier" is `paddock verify`, which records what clients send and get. **Bold** checks were added for this entry, in [two rounds](#the-second-check).

| Promise | Under random faults | Otherwise |
|---|---|---|
| No acknowledged commit is lost. One linear history. A superseded writer shows nothing. Once only. One tenant's data | Verifier, simulation | |
| Answers, service and redundancy return within their bounds | Verifier | |
| Through the proxy, no worker's fault gives an error | `--proxy` | |
| A refusal was not applied, and half a transaction never commits | Verifier, also far past overload | |
| `BEGIN CONCURRENT` is serializable, with rowids as the client saw them | Verifier | A property test in the engine |
| So is plain `BEGIN` with the setting, where hot statements take the turn | **`--concurrent`** | |
| An undeleted tenant has every acknowledged commit, and no old token or request | **The episode `undelete`** | |
| A backup has every commit from before it began, and is whole | **`--backups`**, also with a retention of 1 s | |
| A whole cluster can be restored | **By hand**, from two of those runs | One test |
| Each migration once, whole and in order | Verifier | |
| A rollback undoes the migration everywhere, and loses no earlier or later commit | **`TestMigrationsRollOutAndBackUnderFaults`** | |
| Warm standbys and rehearsals serve no stale page | `--large-mb`, with `integrity_check`. One run's metrics showed 49 warm opens | |
| Empty, old or other directories and storage lose nothing | Verifier, simulation | |
| The log really syncs, whoever starts the write | **Power cuts of one machine, two and all**, judged with `--url` | |
| A standby that finishes an answer's wait has the commit on disk (C8) | **Power cuts while standbys' fsyncs stall, with the writer's disk lost** | Model, simulation |
| A request that `Paddock-Patience` ends early is refused only if it can't apply | **One write in 26** | |
| The proxy answers within 10 s under several faults | `--proxy`, **also with power cuts** | |
| The status of migrations misses no tenant | **Verifier**, as a lower bound | One test |
| A slow worker hands over its tenants | Only that clients come to no harm | One test |
| It comes back after its probation | **Verifier** | |
| A named token has only its scopes, until it is revoked | **Verifier**, for one scope | Tests of all |
| The audit log has an event once, unless its worker crashed | **Verifier**, for refusals | Tests |
| A listing's usage never falls | **Verifier**; not the amounts | Tests |
| A cancelled transaction never commits | **Verifier**; not a running statement | Tests |
| Erasure within a minute and an hour | Nothing | Tests with short timers |
| `ALTER COLUMN` | Nothing | Tests without faults |
| Fair shares of memory and cores | Nothing | Tests on fake time, and benchmarks |
| Release 0.1.0's data opens | Nothing | One test |

## What the first check found

**An undelete could bring back an earlier tenant of the name**, and answer 201. It listed the kept tenants, and only then read the lease
after which a birth stops it. A tenant that was deleted between the two was missed. The episode showed it in every run. Nothing was lost,
since the later tenant stayed kept. Reading the lease first would not do, as the later tenant may be alive at both reads. So it now
stops at any tenant born after the one that it picked.

**`migrate roll-back` and `release-all` passed over tenants that had failed over**, and reported success. They took a tenant's progress from
its head unless a worker knew better, and a new writer doesn't read the log until it is asked something. So a tenant could keep a bad
migration, or stay held. The new test met it in its second round. Having workers read those logs would still miss a tenant that is between
writers. So the list now asks the writer of each open tenant, through the router. Asking takes the write turn, so `migrate status` first takes each worker's word
for the tenants whose logs it has read, under the head's lease or a later one. It asks only about the rest, for 2 s, and counts those that don't answer as unknown.

**`Paddock-Txid` could go down by one**, about once in 300,000 requests with `--concurrent`. Standbys can commit a record before the writer's
goroutine has applied it. A lone `BEGIN` then named the log's last txid, and the next read the pages'. No row was wrong. The header is now
capped at what is applied.

**Through the proxy, a request took 18 s under several faults.** A worker holds it for 9 s, and the proxy may start another attempt until 10 s.
The proxy can't tell that from slow SQL, so the promise and the checker were first eased to 20 s. Both are [back at 10 s](proxy.md#one-deadline-for-all-attempts).

**Amending a migration took 10.1 s** through a worker that was cut off. Its wait for storage and its wait for the open tenants added up. They now share 9 s.

**Three racing undeletes took 11 to 12 s**, once, on an S3 server so slow that other writes waited 5 s. Each step had a wait of its own, and they added up.
Each undelete also began by claiming the name, to record the deletion, which undid the work of any rival that was ahead. It now claims only if that record is missing, and its waits share 9 s.
The record is likewise settled by publishing it again, with no claim. With three rivals, one wins and the others get 409 within 4 s at 100 ms a call to S3. At 200 ms one wins and the others get 504 at 9 s, and at 500 ms all get 503.
Scaling the wait for a rival to storage's latency gained nothing.

**With `--concurrent`, two writes got 429 after 9 s**, once. A killed worker's clients had abandoned two transactions on one tenant, and each held
the turn for 5 s, the second through a hot statement. Whoever dies with one transaction open usually has several, so the second now gets 1 s, and
later ones less. Going by the oldest waiter's deadline instead was rejected on paper: in a tenant whose queue is always long, it would end every transaction that pauses.

A false alarm: on machines whose outgoing connections take ports from 16384 up, a restarted node found its port in use, and the run
reported unreadable books. A network namespace for each run ended that.

With `--concurrent --off conflicts` the checker reports 470 breaks in 20 s, so that check can fail. The regression test of each fix fails without it.

## The runs

Most lasted 3 or 4 minutes with a fresh seed, two to a virtual machine of 8 cores. The ten mixes were: every fault with backups; the same through the proxy;
`--concurrent` on 24 tenants, and on 4 through the proxy; large tenants; disk faults; changes of membership; slowness of 12 s or more; 32 episodes at a time; and S3.

| Commit | Runs | Operations | Faults | Outcome |
|---|---|---|---|---|
| `fc1e3bc` | 10 | 858,074 | 333 | Nine passed. Seed 922485829 had the two 429s |
| `4726b85`, after all four fixes | 21 | 2,210,147 | 874 | All passed. So did 181 rollbacks under faults, and a restore of a whole cluster |
| `2de3c0b`, with five power cuts of every node | 1 | 145,263 | 5 | Passed; only safety was judged |
| `b81a97b`, with 3,200 clients and all nodes on 4 cores | 1 | 326,628 | 1 | Safe, with 15,821 refusals. The bounds on time failed, as they may on a starved machine |

## Tests that were changed since 0.1.0

None had a limit, a seed or a workload eased in order to pass. These now demand less, each because the design changed.

| Test | Change | Verdict |
|---|---|---|
| The verifier's recovery | A worker may still be `slow` | Needed for probation, but it was excused for any time. The second check ended that |
| Equal shares of the CPU | Within 1.6 times over seconds, where it was 2% over quanta | Weaker, as the scheduler now is by design |
| Headers inside a transaction | Judged as of its snapshot | Taken for right at first. It [hid a bug](bugs/replaced-writer-serves-reads.md), and the full check is back |
| `SQLITE_BUSY` for a guessed reader | Only for the transactions that imitate one | Right, and narrow |
| Migrations after a restore | An old schema is excused until a release | Right. Disorder is never excused |
| `TestAFreshStampedKeyReadsNoSegment` | Only expired segments go unread | Right: a key must be found whatever its stamp |
| Two lost disks | The tenant waits, where it went on with an alarm | Stricter |
| The simulated operator | 12 steps for each tenant, not 5 minutes for all | It bounds the script, and not the system |

## After the last fixes

Three runs of four minutes, side by side: seed 11734057 with `--large-mb 20`, 9957879 with `--concurrent`, and 11475301 with `--proxy --backups`.
At the first try the machine's disk filled. Two failed with books that couldn't be read, and the third didn't end, so they show nothing about durability.
With the same seeds and their data in memory, all three passed: 518,596 operations under 115 faults.

## The second check

Someone else again, after `6621a2c`. It aimed at C8, the log's new write path, the health table, admission by commit delay and the proxy's deadline.
[The results](verify-runs.md) have the runs. No run with every rule on lost, doubled or misordered a commit, or showed one that vanished.

### Power cuts alone don't test C8

With C8 switched off, the verifier passed twice: under 100 s of partitions and pauses on one machine, and on separate machines under three power cuts,
each with one disk capped to 30 operations a second and another emptied. Presumably the third member had every record within milliseconds. So the fault must stall the fsyncs of *every*
worker but one, cut the power, and empty that one's disk. Two such cuts lost two acknowledged writes with the rule off. Six lost nothing with it on.
Without the control, the first schedule would have passed for proof.

### What the second check found

| Finding | Seed | Cause | State |
|---|---|---|---|
| Through the proxy, requests took 10 to 21 s after power cuts, 185 times in three runs | 962924371, 197475054 | A power cut resets no connection. The restarted worker answers health checks, so the proxy takes the request for running SQL, mostly until TCP's keep-alive of 15 s. Killing a process can't show this | Fixed in `eb96a17` and `acd8d31`. With reboots imitated in network namespaces, the longest wait fell from 9.9 to 4.6 s. On `796eed0`, under 14 real power cuts, no SQL request through the proxy took over 9.0 s |
| Through the proxy, a tenant's writes waited 5 s after 8 of 12 pauses | 756878134 | The waits begin as the paused worker wakes, and follow a `BEGIN` that the proxy had resent. The stale copy evidently opens a transaction that nobody owns | Fixed in `7455307`: with the same seed, the longest write took 2.7 s |
| A request got 429 under one fault and a light load, in two runs | 5620014, 299127077 | A gate that an earlier delay had narrowed stayed narrow | Fixed in `b69c528` |
| A move to a worker with a slow disk took 16.5 s, and that tenant's forks and a sleep got 504 behind it | 200105528 | The target's warming had no bound. SQL was unharmed | Fixed in `44da84d`; the same seed no longer shows it |
| A move to a live worker got 404 `NODE_NOT_FOUND` | 221165390 | After a power cut of everything, a worker with an empty disk answered before it knew the members | Fixed in `eb96a17` |
| A named token worked just after its revocation had returned | 939271041 | Each worker got 1 s to read the new record, and one that missed that was passed over. A store was down, and the machine starved | `eb96a17` gives them 5 s, and the manual states that limit |
| A read's `Paddock-Txid` was 1, and its rows were those of txid 0. A restore to that point then had a write which the client hadn't seen | 528329359 | Txid 0 also stood for "this answer shows nothing", which took the log's latest txid. It needs a read that races with a tenant's first commit, and no fault | Fixed in `4e5c448` |
| Ten requests through healthy workers got 429, as one worker's link gained 400 ms | 200105528, on `cb43dcc` | Presumably the throttle takes the sudden delay for a queue | Open. The guarantees name such links as a limit, but the verifier doesn't excuse it |

Past overload, with three workers on one core under kills and pauses, the proxy's clients got 101,843 refusals. None had applied, and no answer took over 10 s.
An earlier try put the clients on the nodes' two cores as well. It was safe with 39,689 refusals, but starved the verifier itself, and says nothing about time.

### Tests that were changed since `6621a2c`

| Test | Change | Verdict |
|---|---|---|
| Scenarios' count of takeovers | It waits until every lease has its standbys | As strict: the wait can only raise the second count |
| A cluster rebuilt with a new secret | All nodes start after the change | As strict |
| The simulation's cut from the stores | The victim first learned the fleet | Eased. Undone: all workers now learn it at the start, as from a coordinator |
| Threads settle on enough | Its oracle was the code under test | Weaker. It has literal bounds again |
| A machine that comes and goes | Spells of 5 s became 15 s | Weaker. Both are tested now |
| The listener at its limit, and a crowd's deadline | Each lost a case | Both are back |
| Overload with a fault | Moves during the calibration went uncounted | Counted again |
| Overload on capped links, with a fault | Goodput is compared with three quarters of the peak once one of four links is gone | Easier, and right: the links are the bottleneck |
| A constant delay | It no longer counts as congestion | Reversed with the design |
| Uploads' window, a rollout's share, complaints of a deaf peer | Deleted with their mechanisms | The pacing law's and the health table's tests take their place |

## The last check

A third checker ran `796eed0` once on eight machines, and six times on one: 728,341 operations. [The results](verify-runs.md) have the runs.
No commit was lost, doubled or misordered, and every bound on time held. 5,000 new seeds of the simulation passed too.

**Three of the nine verifiers failed, on five false alarms** of *half a transaction never commits*: seeds 795773480, 932184197 and 139397818.
Each time, a transaction that was to be cancelled had expired while a statement was held at a paused or cut-off worker. The operation went on to ask for the tenant's `activity`,
and the checker took that call's 200 for a statement that had succeeded. Each `COMMIT` got `STREAM_EXPIRED`, and the books have none of the five.
The rule is older than the operation, and took every request to be on the transaction's stream. With the two administration calls left out of it, the same histories pass.
The checker now leaves them out.

**Through the proxy, some tenants waited up to 6.5 s** when a machine was cut off, reads too (seed 875832457). That is within the bound, but `4b7b7ec` took 2.5 s.
The machine had two workers, and the log shows one waiting 5.4 s for the other. Presumably they keep each other from seeing that they are cut off. It wasn't traced further.

The verifier accepts 409 for any move, so it wouldn't notice if slow targets were refused too readily. On the eight machines, 20 of 1,201 moves got one, for whatever reason.

### Tests that were changed late

| Test | Change | Verdict |
|---|---|---|
| A move to a target that never answers | It expects 409 and the old writer, where it expected the move | Reversed with the design, and the manual says so. It no longer reads the tenant afterwards |
| The command line's fleet | `--indexed` became `--random-keys` | As strict. The old flag was never released |
| The simulation's start | Every worker learns the whole fleet | Right: coordinators announce each worker that joins. Without it seed 331 fails, as a worker that is cut off from the stores knows no other. Each of 12 rules is still caught when switched off. Relays fell from 306 to 51 in 600 seeds |
| Overload with a kill, on capped links | Eased before it was first committed, from 1 Mbit/s and ten times the peak to 4 Mbit/s and three times | Weaker, and it hides a real miss. It also asserts neither goodput nor the longest wait |

These are three runs of each, in turn, on four cores of a busy machine. The peak for 1 Mbit/s is the test's, scaled down, and wasn't measured.

```sh
paddock bench overload --runs 1 --tenants 20 --via writer --duration 2s --kill --mbit 1 --peak 350 --times 10
```

| Case | Goodput, % of the peak | Longest wait, s | Errors other than 429 | Light tenants' failed requests |
|---|---|---|---|---|
| 4 Mbit/s, three times 1,400 | 80, 86, 80 | 5.1, 3.0, 3.5 | 0, 0, 0 | 0, 0, 0 |
| 1 Mbit/s, ten times 350 | 6, 14, 11 | **20.4**, 9.2, **13.8** | **5**, 0, 0 | 41, 10, 47 |

The books were right in all six, and no healthy writer was replaced. The guarantees name a saturated network as a limit. The harder case has [since been fixed](bugs/saturated-links-pass-bound.md).

### A listing's usage fell

In a later run (seed 495113080, `--proxy --backups --rate 600 --shortest-fault 3s`), one tenant's `rows_read` went from 452 to 421 between two listings, and its other counts fell too. No fault was active, and the books were right.
At that moment its writer's checkpoint was refused, since storage had promised a later lease.

A listing merges two stores' heads without settling them, and such a head may be one whose publish never succeeds (S3). We take that for the cause, but haven't shown it. It isn't fixed, and the check is unchanged.
Settling each listed head would cost a write for each. Asking the writer, only where the stores' copies differ, might do.

### An audit event was stored twice

A fault trial found one refusal twice in the audit log, after its worker couldn't hear the stores. A write that had failed, but was stored, had been tried again under a new name. It now keeps its name.

## The eased checks, revisited

| Check | Now |
|---|---|
| A move's 409 | The verifier accepts it only during a fault, or for 3 s after one, or 13 s if the target was its victim. The test of a silent target reads its tenant afterwards again |
| Overload with a kill, on capped links | The trial also holds the longest wait to 10 s. It is back at the first, harder figures, since [their bug](bugs/saturated-links-pass-bound.md) is fixed. Goodput is still not asserted |
| Roll-backs under faults | CI runs a minute of them, and no tenant is excused any more |
| Seeds 331, 8299 and 12287 | Each runs with and without workers learning the fleet at the start. Since any change gives a seed another run, the weather and faults with which each failed also run as scripts, under 100 timings. Those of [331](bugs/lone-worker-fails-requests.md) and [8299](bugs/stray-claim-is-called-a-repair.md) fail without their fixes. That of [12287](bugs/full-standby-logs-block-failover.md) no longer needs its fix, which a test of the protocol holds |
| Equal shares of the CPU | Back to 2%, [since a fix](bugs/cpu-shares-are-unequal.md) |
| Moves by hand in the slow worker's trial | It makes them again, since [the bug](bugs/slow-worker-keeps-moved-tenant.md) was fixed |
| No takeovers at month end | Unchanged: it allows none, and runs alone |
| Goodput against three quarters of the peak; the simulated operator's steps; two admin calls left out of the half-transaction check | Unchanged. The earlier forms asked for a link that was gone, timed the script and not the system, and took calls about a transaction for statements in it |

## The check of founding, terms and log notes

An independent tester (a model), who wrote none of it, checked what was added after `e346665`.

### The question for separate machines

A killed process leaves its writes in the kernel's cache, so one machine can't show a missing fsync. `paddock init`, the id files, the notes of how far each log is, terms and warrants
all write something that a later start depends on. Do they keep every commit through real losses of power, and does the cluster come back with no operator?
Six hosts in three domains and one machine for the clients are enough to answer that.

### What was promised, and what judges it

The five promises of the design, and those in [the first table](#the-promises), are judged as before. These are new.

| Promise | Under random faults | Otherwise |
|---|---|---|
| A tenant that is stuck refuses its application's writes, and a refusal applies nothing | Verifier | Tests |
| A migration that fails everywhere, or that the operator stays behind, stops no writes | **Verifier** | Tests |
| A key that has applied gets its answer, though its tenant has stuck since | **Verifier** | One test |
| A held tenant refuses writes | Only that no other tenant does | Tests |
| A worker's term ends, and it serves again by itself | **Single faults of over 30 s**, and the simulation | Model |
| Workers whose loss was accepted answer nothing | Simulation | Model, tests |
| A log counts as lost until its note is read, and no sound log is taken for a copy | Simulation; **real losses of power** | Model |
| A founding survives, and no node founds anything | **One loss of power straight after `init`**; the fault `empty-storage` | Tests |
| A fleet of two releases keeps every promise | `TestAFleetOfTwoReleasesRollsBackAndForwardUnderFaults` | |
| A backup that overlaps another has every commit | Nothing, since the verifier takes one at a time | Tests |
| A client that drops its baton commits no half of a transaction | Nothing, since the verifier's client keeps its baton | Tests with the real client |
| One statement's rowids are consecutive. Imports, dumps and math functions give the right rows | Nothing | Tests without faults |

### Tests that were changed since `e346665`

| Test | Change | Verdict |
|---|---|---|
| The model | New cases for terms and unread notes | Stricter. No old case, bound or invariant changed |
| The simulation | Each worker reads its note at its start, and there are new scripts | Stricter. The old seeds draw no notes or lapses, which have seeds of their own |
| The trials | One was added | None was changed |
| The verifier's failing migrations | Half take the old course, and half go to a canary first, so that tenants stick | **Weaker in two ways, both mended.** It excused a refusal at any time until the amendment, also on the old course, where none may happen, and after `stay`. And it excused a refusal of a key that had already applied |
| The same | A 504 with the refusal's message is accepted wherever the 409 is | Right. Only the writer words that message, and an earlier attempt may still commit once the tenant has caught up. A 504 outside those times still fails. The manual had lost the sentence that says so, and has it again |
| `TestAStuckTenantRefusesItsApplicationsWrites` | After a kill it accepts one 504, and resends the key | As strict: the 504 must have the message, the resend must get 409, and the books must lack the write |
| `TestPathsOfSQL` | Any prefix before `/db/` is accepted, where only that of `--public-url` was | It followed the design, but I missed that [a second `/db/` could hide a tenant](bugs/prefix-hides-another-tenant.md). The test now expects the name `b/db/acme`, which a running worker and proxy both refuse with 400 |
| nginx with no configuration | The forgetful client's `BEGIN` is refused, where it ran unprotected. The log need no longer lack `/tx/` | Stricter on data. The client now goes on with a header that names its URL, so `/tx/` must appear. That no request leaves the application's URL is still asserted |
| `TestAPlannedFleetServesAndSurvivesAHost` | It runs `init`, and replaces the program before the kill | Stricter. Every earlier assertion stands |
| The table of transactions' URLs | `localhost:1` gets a URL only with the headers of Node.js, and is otherwise refused | Stricter: the old case guessed `http`. Both outcomes have cases |
| `FuzzJudgeQuotes` | It also ignores the comment that marks a requoted word | As strict: only that one literal is ignored, on both sides |
| `TestAcceptingALossEndsTheWorkersOnTheFormerDirectories` | It expects "are down or starting" | As strict: the status and the worker's name are still asserted |

My first form of the check on keys took an operation's sends to be in the order of time. A second copy that races the first is listed last, so it raised eight false alarms. It now compares times.

The canary's course has a cost. While a worker is silent, each of its calls waits, and all tenants refuse writes meanwhile. On separate machines that spared the writes about 10 s of one partition.

### What the runs found

[The results](../results/verify.md) have the runs. The answer to the question above is yes: no commit was lost, and both clusters came back from every loss of power with no operator.
Two bugs came of single faults that outlast a term, on one machine. [A request stayed on a cut-off worker once its token had ended](bugs/ended-token-waits-on-cut-off-worker.md), which is fixed.
[A fork and a move hung on a deaf writer](bugs/deaf-writer-holds-fork-and-move.md), which is open. Other failures came of how I had set the runs up.

**Imports took up to 22 s on one machine.** I first suspected the new checks of imports, but 0.3.0 took as long: 12 s for a file of 21 MB, against 10 to 12 s. The clusters were on tmpfs, which has no reads that promise not to wait.
So each page that SQLite's check reads is handed to another thread, and the machine's load average was 60 to 100 on 26 cores. On a disk, under a like load, the same import took 0.8 to 1.1 s, and both seeds passed.
One of those runs also had a `VACUUM` that got 503 after 12.4 s, while every worker was stopping and every store was slow. It wasn't traced, and didn't repeat.

**The first run on separate machines filled every store's disk.** Two clusters shared 7.8 GB, and the verifier's deleted copies are kept for the retention. The disks were full at 571 s, and every failure came after that.
Eleven tenants couldn't be put to sleep, so their books went unjudged. I read one of them through its writer, and it had all 407 writes that had been acknowledged in one request. The last run has the same seeds and faults, but the cluster with backups has smaller tables and the default time between checkpoints.

## The check of 0.6.0

An independent tester (a model), who wrote none of it, checked `a929a24c` on one machine. It found no lost commit and no wrong answer.
One more run of the verifier was on `e1edbe40`, whose code differs by one condition in the choice of standbys.

### A second recorder

A scratch recorder and checker in Python shared no code with the verifier. Six workers, three stores and three coordinators ran in three zones, each in a network namespace of its own. Half of the 200 tenants were encrypted, and a few got most of the traffic.
Its 63 clients sent double-entry postings, each with a token of limited rights, and most read after each write. They sent batches with and without keys, and interactive transactions, both through a proxy and directly. Three of them used the SQLite library.

Two runs of three minutes had 36 faults. Workers and whole zones were killed, stopped, paused or cut off, for up to 20 s. A stopping worker was cut off, or saw another killed, and a store, the proxy and all nodes at once were killed too.
The record has 433,820 requests and 131,297 postings, and 5,436 transactions were lent. The books were read after one more kill of every node. The checker noticed a loss, a duplicate and a stale read that were planted in each record.

| Promise | Verdict |
|---|---|
| No acknowledged commit is lost, and none applies twice | Kept, with 2,023 keyed batches resent after a failure |
| A repeated key gets its first answer | Kept, in 4,682 late resends |
| A transaction applies whole or not at all, and a refused one never | Kept, in the library too |
| Each tenant has one history, and no read is stale or shows a commit that disappears | Kept. `Paddock-Txid` agreed with it |
| A superseded writer makes nothing visible | Kept, also when clients could still reach it |
| A token reaches only its tenant and its tables | Kept, in 4,896 tries |
| A tag holds a commit of its time, and never changes | Kept, for 35 tags that were begun just before a fault. Another 13 commands failed, and those tags weren't judged |
| An encrypted tenant's rows reach no disk in the clear | A search of the nodes' files found the plain tenants' marks in about 30, and the encrypted tenants' in none |
| A request is answered within 10 s, and the cluster becomes redundant by itself | Kept. The longest answer through an unharmed worker or the proxy took 8.5 s. No batch, and no read of the present, failed through a running proxy |

### The verifier

| Run | Seed | Requests | Result |
|---|---|---|---|
| The defaults | 942598514 | 71,888 | Passed |
| `terminate`, `drain` and the three stops, with 300 tenants in three zones, for 180 s | 71471313 | 378,304 | Passed |
| On SeaweedFS, for 120 s | 157047793 | 152,686 | Passed |
| `--zones --workers 6 --proxy --kms --backups --drain-groups`, for 180 s | 114299712 | 393,528 | **Failed,** by a false alarm |
| The same on `e1edbe40`, for 120 s | 79417628 | 257,101 | Passed |
| The defaults, with a seed that had shown a long outage | 625042696 | 86,792 | Passed |

**The false alarm** named "half a transaction never commits", for one answer. During `empty-storage`, a worker couldn't judge a token, and so refused a statement of 78 KB without reading it. The proxy had given that a key, so the answer was `OUTCOME_UNKNOWN` inside a 200,
as [the protocol](../docs/internals/client-protocol.md#transactions) says. The checker permits only `STREAM_EXPIRED` there. The `COMMIT` then failed, nothing applied, and the run kept every other promise.
I first blamed the statement's filler, which is only a number. Its note is what was large. With no fault, a wrong token gets the same answer for a keyed statement of 20 KB, and `STREAM_EXPIRED` for a small one. [The checker has since been mended](bugs/verify-rejects-unread-statement.md).

**An outage of 22 s** with seed 625042696 is allowed. One worker stayed dead for 20 s while another came back on an old disk, and five tenants waited until the first returned. That is two faults, and [the first case in which availability ends](../docs/internals/promises.md#where-availability-ends).
The report's `longest_outage` also counts a quiet tenant's wait for its next client. The run of stops gave 66 s for a tenant that got one 503, and no other write for that long.

**Not checked:** real losses of power, since a killed process keeps its page cache; delay between zones in the second recorder; a fleet of two releases; shredding, rotation, legal holds, a key service that fails, and restoring a cluster; and stock clients other than Python's `sqlite3` on the library.
