# Commits on three disks

**Two disks stay the default, and `paddock commit-disks 3` is the setting.** With three, a power cut that leaves a worker off needs no operator.
But across zones [reads and transactions take two thirds longer](#copies-of-running-workers), everyone else's p99 doubles when a worker fails, and a worker that fails while storage is down stops three times as many tenants. [The protocol](../docs/internals/protocol.md#full-heads) has the rules, W1 to W4.

## The problem

After a power cut no worker can [prove its disk](overlapping-failures.md). A commit is on two disks, and one of those may be old, so a takeover [must hear from all three members](old-disks.md).
We cut the power of nine workers with 1,000 open tenants, and left one off. 34% of the tenants waited for an operator. The status counted those 341 as 682, named none of them, and advised waiting.

With commits on three disks, the longest wait in that run was 1.9 s, of which the power was off for one. No request failed, and no row was lost.

## The options

If every commit is on all three members, any two will do. The designs differ in how the writer goes on without a member that is late.

| Design | How it goes on | Outcome |
|---|---|---|
| A lease is full for its whole life, as [first proposed](overlapping-failures.md#a-power-cut-for-workers) | By a takeover (T6), once the standby is taken for down | Its tenants wait a second for a paused standby. Each failover would also wait for a whole copy of the log to reach a new third member |
| The same, with one record that drops a standby for all of a writer's tenants | One write to storage, and a confirmation | Modelled at d6901765, and not built. It needs a new stored record, a read of it in every takeover, and pruning. It also gives up the mark of idle tenants |
| **The mark belongs to a head, and comes and goes within a lease** | One `Publish`, for each tenant that has a commit waiting | Built. A claim fences that head like any other, so takeovers need no new step |
| Commit on two, and keep the third provably close | | Unsafe, however close. The model loses a commit with the third one record behind (`full/naive/W3-by-setting`) |
| Mark only quiet tenants | As built, with another policy | Safe, since the model lets a writer set and clear the mark at will. Not built: it would strand just the busy tenants, cost two heads for each burst, and keep the costs under faults below |

We had expected that a lease couldn't become full while it serves, since the first model showed that losing a commit. It can, if the writer first starts to wait for all three, and marks the head only once the third has what was committed or delegated before.
So a failover, a move or a repair serves as soon as two disks have the log, and takes its mark a moment later.

## What it costs

These figures are from when one standby confirmed a read, so [W4's cost](#copies-of-running-workers) comes on top. An idle machine with 32 cores ran each setting in turn, with fsync on. All books were correct in every run.

```sh
taskset -c 0-19 paddock bench app --commit-disks N --cores 8 --dir /var/tmp --zones 1ms --tenants 1000 --large-mb 10 --warmup 2s --duration 4s mix mix@1600
paddock bench app --commit-disks N --workers 12 --cores 20 --dir /var/tmp --zones 1ms --tenants 1000 --large-mb 10 --warmup 2s --duration 4s mix@1600 posting@3000
```

| Median of three runs, with the range | Two disks | Three |
|---|---|---|
| **Three workers, flat out:** commits a second | 3,000 (2,994 to 3,008) | 2,972 (2,907 to 3,056) |
| CPU µs a request | 194 (193 to 196) | 188 (188 to 192) |
| **At 1,600 a second:** CPU µs a request | 237 (234 to 266) | 230 (229 to 249) |
| Reads' p99, ms | 5.1 (4.8 to 5.8) | 5.0 (4.9 to 5.3) |
| One-request commits' p50 | 4.4 (4.4 to 4.9) | 5.3 (5.2 to 5.6) |
| Their p99 | 16.9 (16.6 to 18.7) | 18.4 (18.2 to 18.9) |
| ORM transactions' p99 | 40 (38 to 48) | 45 (41 to 47) |
| **Twelve workers, at 1,600 a second:** CPU µs a request | 370 (354 to 401) | 364 (352 to 368) |
| One-request commits' p99 | 16.3 (15.9 to 19.2) | 17.7 (17.7 to 18.2) |
| The same, with one worker's fsyncs 20 ms slower from the start | 16.6 (16.0 to 16.9) | 18.2 (17.4 to 18.9) |
| **Twelve workers, 3,000 postings a second:** CPU µs | 1,300 (1,269 to 1,360) | 1,278 (1,256 to 1,375) |
| Their p99 | 4.9 (4.7 to 5.0) | 6.0 (5.9 to 6.3) |

These runs are short, and the host disturbed the first one on two disks. The extra millisecond is about the round trip that R5 saves. We had expected a seventh more CPU too, going by [the spare standby](standbys.md).
That was measured on separate machines with thin traffic, where a packet costs more, and we haven't repeated it there.

Our first three comparisons showed no difference at all, because `bench app` wasn't passing the flag on. They did show that runs of one build differ by up to 18% in CPU, so a few percent here mean nothing.

`bench app` can't tell a failed worker's tenants from the rest. So the faults ran on nine workers in three zones with no added delay, with 2,000 tenants and 2,000 small requests a second through a proxy, of which four in five were commits.
Up to four such fleets shared the machine's disk. The figures are for tenants whose writer was unharmed, over the 3 s after the fault. They are medians of three runs, with the range.

| Others' p99, and their longest wait, in ms | Two disks | Three |
|---|---|---|
| A worker is killed | 11 (9 to 11), and 29 (29 to 39) | 19 (19 to 40), and 67 (57 to 77) |
| A worker is paused | 14 (9 to 17), and 43 (19 to 60) | 34 (24 to 43), and 82 (74 to 97) |
| The same, if the writer waits 200 ms and not 50 | | 186 (186 to 190), and 233 (231 to 234) |
| The same, if only T6 can drop the standby | | 880 (836 to 915), and 1,123 (1,084 to 1,231) |
| A zone is paused | 40 (29 to 44), and 90 (61 to 92) | 62 (60 to 75), and 129 (118 to 133) |
| A worker's fsyncs take 20 ms longer | 8 (8 to 8), and 10 (10 to 13) | 44 (44 to 44), and 49 (48 to 50) |
| A worker is killed while storage is down | 3 (3 to 3), and 9 (7 to 10) | 26% (25 to 27) of them stop until storage is back |

The failed workers' own tenants waited alike under both settings: 0.1 s after a kill, 1.3 to 2.2 s after a pause, and 2.5 to 2.8 s for a zone. The row for T6 is this build with `publishMark` never clearing the mark.

A slow worker costs that much until it is [out of service](../docs/internals/health.md#slow-machines). Others' p99 was still 41 ms over the next 7 s, and the first table has it once that has happened.

## What is left

- **A tenant that is on two disks when the power fails still waits.** That is one that is just moving, or whose standby was late in the last second or so. The status names it.
  On the idle machine, calm fleets had none. On a machine with several times as much work as cores, up to 5% were on two. There, with tenants moving all the time, 3 of 12 power cuts of `paddock verify` left one to four tenants waiting.
  A longer patience would make that rarer, at the price in the table. Racks that lose power one after another have the same effect.
- **A head could name the two members that stay.** Those two would then be enough if the late one is the machine that never returns. We haven't modelled it. It needs a new format, and helps for one of the three machines that may stay off. For the other two, no rule can help.
- **Without storage, nothing can clear the mark.** All three members could note on their disks that it is void, while all three still run. That needs a new entry in the log, and isn't modelled either.
- **An empty directory is a second lost worker.** That was needed while one standby confirmed a read. The model now allows counting it (`full/ok/any-answers`), but we haven't built that.

## Copies of running workers

A copy of a member's directory passes for that member, so at first it [allowed stale reads](bugs/copy-of-running-worker-allows-stale-reads.md). A takeover hears any two of three, and either may be the copy.
So with no clock, only a read that all three members confirm is sure to meet a replica that was really closed.

| Option | Outcome |
|---|---|
| **Both standbys confirm each read** | Built, as W4. A late standby clears the mark, as it does for a commit |
| Storage confirms each read | Exact, and not built, since reads outnumber all other calls to storage by far |
| The takeover ends the old start's term (A3, A4) | Not built. It waits 32 s, and up to an hour if the coordinators are lost too |
| A restarted worker shows that it is on the same machine, after another boot | Not built. A cloned machine has the same ids, and a volume that has rightly moved has none |
| One standby confirms each read, and the other must have done so in the last 3 s | Built at 39b9ef0f, and replaced at 94a02819. It cost reads nearly nothing, but a writer whose clock stood still could be stale for 3 s. Each recovery from a power cut also waited that long |

No read should trust a clock, so we pay for the exact rule. An idle machine ran the first command above on three disks, with each form of the rule in turn.

| Median of three runs, with the range | By the clock | Both standbys |
|---|---|---|
| **Flat out:** thousands of requests a second | 35.7 (34.9 to 36.9) | 29.3 (28.8 to 29.5) |
| CPU µs a request | 175 (172 to 181) | 195 (191 to 200) |
| **At 1,600 commits a second:** CPU µs a request | 221 (219 to 233) | 228 (227 to 231) |
| Reads' p50, ms | 2.4 (2.3 to 2.4) | 4.2 (4.0 to 4.2) |
| Their p99 | 4.9 (4.5 to 5.2) | 7.0 (6.9 to 7.7) |
| One-request commits' p99 | 17 (17 to 20) | 30 (29 to 32) |
| ORM transactions' p50 | 20 (19 to 20) | 33 (31 to 33) |
| Their p99 | 44 (35 to 44) | 156 (152 to 174) |

The proxy can no longer ask a standby while the request is on its way (R3), so each read pays a second round trip. So does each statement of a transaction, while it holds the write turn, which is probably why the tails grow most.
A proxy that asked both standbys at once would win that back. It needs a change to the proxy's messages, and isn't built. Tenants on two disks are confirmed as before.

A tenant that lacks both a standby and storage now loses its reads at once, and not after 3 s. Reads clear the mark too, so more tenants are on two disks just after a standby was late. We didn't measure how many.
We could have had storage confirm those reads, and kept the mark. But that is a call for each read until the standby is replaced, where clearing the mark is one for each tenant.

The model has the copies (`full/ok/twins`), and gives a stale read if one standby's word is enough (`off/W4`), or if a read is still left to a standby or the proxy (`W4-delegates`).
The simulation starts a copy beside a paused writer. It showed the stale read under the clock's rule, and none in 900 timings under this one.

That change made the simulation miss `w2-delegated` in its 100 timings. It had caught that by luck: only 3 of 400 showed it before, and 1 after. It now tries that switch while storage is paused, where 32 of 400 show it.

## What is checked

`go run ./model -big -run ^full` checks the rules, with writers that set and clear the mark at any time. That covers a change of the setting, and workers that disagree on it.

| Case | Bounds | States |
|---|---|---|
| `full/ok`, with C8 and R5, and an old, empty or removed member | 2 leases, 2 records and 2 checkpoints | 21 million |
| The same without delegation | 3 leases and 1 record | 65 million |
| `full/ok/unread-notes`, with two damaged logs | 2 leases, 2 records and 1 checkpoint | 25 million |
| `full/ok/with-all-others`, with C8, P3 and R2 | The same | 19 million |

| Wrong form | What happens |
|---|---|
| `W1-at-once`, `W1-skips-recovered` | A commit from before the mark is on two disks. One goes back, and is heard with the third |
| `W1-skips-delegated`, `W2-delegates` | The same, for a commit that a standby or the proxy has answered |
| `W2-once-sent` | A claim overtakes the head that clears the mark, and the writer commits on two disks meanwhile |
| `W3-by-setting` | The tenant was on two disks, whatever the setting said |
| `W3-both-lost` | Two damaged logs hide a commit that the third has |

The proxy's confirmation (R3) needs only that a takeover has stopped the writer or closed both standbys, and any two members are one or the other. The change feed waits by C4 like any answer, so it follows W2 unchanged.

The simulation ran 10,000 random seeds with full heads, and 8,000 timings of two scripted power cuts. It lost nothing, and it gets a wrong answer with each of `w1`, `w2`, `w2-delegated` and `w3` switched off.

Two things came up that the model leaves out. A head that only changes the mark must repeat a checkpoint whose `Publish` went unanswered, since a standby may have settled that and trimmed its log.
And a slow worker stays a spare standby, which left a quarter of the tenants on two disks for as long as it was slow. Under this setting writers now replace it.

## Naming the tenants that wait

Every member of a lease counted its tenant, and a member that has restarted doesn't know who the others are. So no rule could pick one of them to count it.
Each worker now notes which silent members its last takeover lacked. When any worker reports repairs, the status asks all of them for the names, and joins their lists. That reads no heads.

## What a second tester tried

An independent tester (a model) added W4 in its first form, with the clock, and ran nine workers in three zones with 1,000 open tenants and 300 requests a second. No run lost or doubled a row. Each row is one run, unless it says otherwise.

| The power cut | Result |
|---|---|
| One worker stays off | The longest wait was 4.9 s. It was 2.2 s before W4 |
| One store of six stays off | 2.1 s |
| A whole zone stays off, with six stores | 7.5 s |
| The same three times, on a host with about ten runnable threads for each core | 0.7%, none and 0.4% of the tenants waited for the operator. In the second, the longest wait was 12.8 s |
| One worker stays off, and its zone was killed 0.3 s early | 3.4% waited for the operator |
| One worker stays off, and another zone fell silent 0.3 s early | 6.7% |
| The same, but that zone was killed, 0.3 s or 3 s early | 26% and 35%, which is as many as with two disks |

The last three rows ran on the crowded host too. **So the setting helps little if machines fail one after another.** Whatever commits without the early machines has only two copies, and one of those may never return.
Only a writer that stops for a late standby could avoid that. A kill is worse than silence, since refused connections start the repairs at once.

`paddock verify` kept every promise with three disks, backups, concurrent transactions and the proxy, under power cuts, partitions and old or empty disks.
On a flaky S3 server, with the setting changing every few seconds, it kept every promise of safety, and two forks took just over 10 s. The trial of power cuts failed once on the crowded host, since each of its cuts found tenants on two disks. It passed three times with a third of that load.

`TestTwoRestartedMembersTakeOverOnlyFromAFullHead` now runs for 10 s of its own clock, and accepts either survivor as the new writer, since W4 has both start again.

## What a third tester found

Another independent tester (a model) read that form of W4 against the model and the protocol's document, and found no bug.

- **On two disks it decides nothing.** The writer's part needs a head that binds it, or the setting, and the takeover's part needs a full head. Two harmless things did change: an answer to a fence is a few bytes longer, and a resting tenant with a request waiting is looked at on each tick.
- **It can lose no commit,** since it only delays a takeover that W3 allows, or has storage confirm a read.
- **Its wait ends,** since it counts from when each replica closed, and a new attempt doesn't reset that. Only a survivor that restarts every 3 s would prolong it. A new test asks both survivors on every tick, with their starts up to 3 s apart.
- The shortened manual no longer told of the frozen writer, and said that only a lead of a few seconds defeats the setting. The guide, the guarantees and the command's help now state both limits.

**The change to `TestTwoRestartedMembersTakeOverOnlyFromAFullHead` was right, but looser than W4 needs.** Either survivor may win, and the cases that must not serve are now watched for longer.
But it allowed 10 s where it had allowed 2.5 s, and no longer checked that the request was answered. It now allows W4's wait plus those 2.5 s, and no less than the wait. The request must be served or sent to the winner.

**The trial of power cuts depended on speed,** since it wanted one cut under load to leave no tenant waiting. It now reads each tenant's head from the stores' directories while the power is off.
A tenant that was on two disks and lacks a worker must be named by the status, and every other must take a write while that worker is still off. If the power failed as the mark changed, either will do.
The three cuts, their traffic and the history's check are as before. A fourth cut, of a quiet cluster, waits until every head is full, so the trial can't pass for want of marks.
It passed with over ten runnable threads for each core. It fails if marks are never set, and if takeovers ignore them.

A developer (a model) who wrote neither form read the trial that now judges each tenant by its stored head. It is stricter than the one that it replaced: it keeps the three busy cuts, and holds every tenant to every cut.

## A test of the exact rule

An independent tester (a model) found [two faults of timing](bugs/late-standby-holds-reads-too-long.md) in it, and no stale read.
Six workers in three zones had 2,400 tenants and 20,000 requests a second, of which 98% were reads. Each read was checked against what had been acknowledged. The two builds ran in turn on 12 quiet cores.

| Median of three runs, with the range | Before both fixes | After |
|---|---|---|
| A zone is paused: p99 over the next 0.9 s of tenants that are written elsewhere, in ms | 197 (184 to 220) | 98 (96 to 101) |
| A worker is paused for 120 ms, three times a run: tenants that go to two disks | 870 (812 to 1,091) | 645 (532 to 698) |

### Why transactions' tail grows

A transaction's statements take nearly twice as long, so it holds its tenant's write turn for longer, and more of the others queue behind it. These are from `bench app --zones 1ms --tenants 1000 --large-mb 4 mix@1600`, for 6 s each, with a disk that other work shared.

| ORM transactions, median of three runs with the range, in ms | p50 | p99 |
|---|---|---|
| Two disks | 16 (14 to 17) | 35 (32 to 76) |
| Three | 29 (27 to 36) | 72 (69 to 141) |
| Three, with `--busiest 0` | 28 (27 to 30) | 74 (53 to 91) |
| Three, with `--concurrent`, so that none holds the turn between its statements | 28 (27 to 35) | 49 (42 to 60) |

We had guessed that the one busiest tenant made the tail, and it doesn't. One standby's word for a transaction's later statements would win most of the time back.
But a superseded writer could then answer those, also to a token that its successor has revoked. So we left the rule alone.

### Beside an older worker

The change has no level. [The base's](upgrades.md#the-base) writer still needs one standby's fresh word for each read, and its clock only adds a condition. With no copy, any two members that a takeover hears are both standbys, or include the writer itself.
So it gives no stale read beside workers that don't wait (`full/ok/one-word-without-twins`). Beside a copy of a running worker it can, for up to 3 s, and now even with a sound clock.

The messages keep their form. But a new worker's answer to a fence no longer says how long its replica has been closed, so an old survivor starts its wait anew each time, and the new one takes over instead.
Mixed fleets of three and six workers had six power cuts, each with a worker left off. The longest wait was 3.8 s, and no read was stale.

### The changed tests

| Change | Verdict |
|---|---|
| The simulation tries `w2-delegated` with storage paused | Right. That test asks whether the checker can see the rule's absence, and the sound rules still run under both scripts |
| `naive/W3-any-answers` became `ok/any-answers` | Right, but it dropped the reason why W3 must stay narrow beside an older writer. The old case is back, with one standby's word |
| `W4-any-standby` became `W4-delegates` | Right. `off/W4` now covers what the old one did |
| Three tests replace the one for reads with a long-silent standby | As strict. They follow the new behaviour, in which such reads wait at once if storage is down too |
| Two takeover tests no longer expect a wait of 3 s | Stricter. The survivors' starts are now at most 1 s apart, since the takeover is over by then |
