# What is promised, and what judges it

An independent check of all that was added since release 0.1.0, by someone who wrote none of it. [The guarantees](../docs/guarantees.md) list
the promises. This entry asks of each whether anything judges it *under random faults and load*, since scripted tests had passed
for every feature in which a bug was then found.

## The promises

"Verifier" is `paddock verify`, which records what clients send and get. **Bold** checks were added for this entry.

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
| The log's own thread really syncs | **Power cuts of a whole cluster**, judged with `--url` | |
| A slow worker hands over its tenants | Only that clients come to no harm | One test; its return only in a unit test |
| Erasure within a minute and an hour | Nothing | Tests with short timers |
| Scopes, the audit log, usage totals, `tenant cancel`, `ALTER COLUMN` | Nothing | Tests without faults |
| Fair shares of memory and cores | Nothing | Tests on fake time, and benchmarks |
| Release 0.1.0's data opens | Nothing | One test |

## What was found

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
| The verifier's recovery | A worker may still be `slow` | Needed for probation, but it is excused after any fault and for any time. No test of real processes sees one return |
| Equal shares of the CPU | Within 1.6 times over seconds, where it was 2% over quanta | Weaker, as the scheduler now is by design |
| Headers inside a transaction | Judged as of its snapshot | Right by C7. `COMMIT` is still judged as of its own start |
| `SQLITE_BUSY` for a guessed reader | Only for the transactions that imitate one | Right, and narrow |
| Migrations after a restore | An old schema is excused until a release | Right. Disorder is never excused |
| `TestAFreshStampedKeyReadsNoSegment` | Only expired segments go unread | Right: a key must be found whatever its stamp |
| Two lost disks | The tenant waits, where it went on with an alarm | Stricter |
| The simulated operator | 12 steps for each tenant, not 5 minutes for all | It bounds the script, and not the system |

## After the last fixes

Three runs of four minutes, side by side: seed 11734057 with `--large-mb 20`, 9957879 with `--concurrent`, and 11475301 with `--proxy --backups`.
At the first try the machine's disk filled. Two failed with books that couldn't be read, and the third didn't end, so they show nothing about durability.
With the same seeds and their data in memory, all three passed: 518,596 operations under 115 faults.
