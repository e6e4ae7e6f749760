# A worker that was given up must stop by itself

## The problem

An ordinary takeover fences the old members. `accept-loss` goes on without them, so a writer and a standby that were only cut off [went on acknowledging commits](bugs/accepted-loss-leaves-two-writers.md), which then vanished.
Telling them, through storage or through other workers, can't reach a pair that reaches nobody. Only their own clocks can stop them.

We wanted four things:

1. Once a loss is accepted, the old workers answer nothing.
2. An outage of storage alone, or of the coordinators alone, stops nobody.
3. A cluster can be rebuilt from its storage, when every worker and coordinator is gone.
4. Wiped coordinators undo nothing.

## The first three can't all be had

| Run | What happens | What must follow |
|---|---|---|
| A | Storage is down for a long time | The workers go on, with their coordinators |
| B | The workers and coordinators are destroyed. New ones start on the storage | The operator can accept the loss |
| C | The workers and coordinators are cut off from storage for a long time. New ones start on it | One of the two sites must not write |

The old site can't tell C from A, and the new one can't tell C from B. `go run ./model -trace -run endless-warrant` has the run. Safety wins, and the other two each give way by the same span:
an outage of storage is ridden out for an hour, and a rebuilt cluster waits until an hour after the old one last had storage. `--outlast-storage` sets it.

We chose an hour because a busy worker's log fills within a few anyway, and because building a new site takes about as long. Neither was measured.

## Options

| Option | |
|---|---|
| Storage alone renews, with a term of 15 minutes | The least code. But one number sets both how long an outage may last and how long every `accept-loss` waits, and a cut-off worker takes revoked tokens as long |
| A bar in storage, and a key in etcd | Coordinators throw etcd's data away at every start, and may form two clusters. A fresh one would renew a barred worker (`naive/A2-any-pledge`) |
| Tell a majority of the coordinators, by name | A replacement would speak for a coordinator that still runs beside the old workers (`naive/A3-by-name`) |
| Each coordinator remembers the barred starts | Numbers of starts repeat after storage is restored, so a healthy worker could be barred. It also needs a rule for restarts |
| **A bar makes each coordinator draw a new random pledge, as a restart does** | Chosen. A worker trusts only pledges that it heard before it last read storage. To forget is then the same as to bar, and a coordinator keeps nothing for any worker |

The order matters twice, and the model has a wrong case for each: the worker hears the pledge before it reads, and the command bars storage before it has pledges drawn.
The rules hold in 1.2 million states, and each of nine weakened forms lets the old worker answer.

A warrant's expiry is a date, so the operator's time for rebuilding counts towards the hour, and nothing need be remembered between two calls. That trusts the time that machines agree on, as the expiry of keys does.
The short term needs only that clocks run at nearly the same rate. Standbys keep it too, so one clock that stands still is harmless.

At first the coordinators could also begin a new term for a worker whose last had ended. If they answered before storage did, the worker would take a token that had been revoked meanwhile.
A new term now begins only once the worker has the latest cluster record.

## What it costs

| | |
|---|---|
| A check on the request's path | 58 ns, about four times in a request. `CLOCK_BOOTTIME` itself took 324 ns, since Go has no fast path for it. So it is read once a second, and in between the monotonic and the wall clock must both agree that the second hasn't passed |
| Renewals | None. Workers already read their enrolments every 2 s |
| Warrants | One change of a head for each worker in 5 minutes: 10 a second for 3,000 workers, by arithmetic |
| While storage is down | One call to each coordinator in about 8 s, answered from memory: 375 a second at each, for 3,000 workers. etcd gets nothing. Before, each worker asked eight others every second |
| `accept-loss` | 32 s, where it took 4.5 s |

The term is 30 s so that it outlasts a failover, a read that hangs for 5 s and a slow round of the coordinators several times over. A worker asks the coordinators once a quarter of it is gone.

## What it doesn't do

- With the operator's own etcd there are no coordinators to draw pledges. A key in it would come back with a restored snapshot. So the warrant alone renews the term there, and `accept-loss` waits for it.
- A coordinator that restarts during an outage of storage counts no more until storage is back. Two of three that do so stop the workers.
- A worker that is lost along with most coordinators' directories, as two machines of three would be, costs the hour too.

## Review

An independent tester (a model) asked whether the hour is needed, and tried the rest on six workers in three zones, under load.

**The model shows only half of the argument above.** It finds that endless warrants are unsafe if a lost site can be rebuilt. They are safe if it never can (`ok/endless-warrant-no-rebuild`).
The third way is to let the operator vouch that the lost coordinators are stopped. Nobody would then stop for one outage, a rebuild would wait 32 s, and the expiry and its flag would go. We kept the hour, for three reasons.

- In run C the operator can't know either, and a false word gives two writers (`off/A3-coordinators`). That is the very bug that terms are to end.
- With the operator's own etcd, every `accept-loss` would rest on that word, and no term would ever end.
- Without an expiry, a start that crashed leaves its warrant for good. Once two coordinators had been replaced, every `accept-loss` would ask for the word, and operators would learn to give it.

| Tried | Result |
|---|---|
| A worker, or every node, wakes from a pause of 40 s | It serves within 0.31 s, with no error |
| A zone is cut off for 50 s, and returns | The longest wait is 1.3 s, with no error |
| A power cut, after which one coordinator stays away | The longest wait is 2.0 s |
| No coordinators for 50 s, and a worker restarts | No wait |
| Storage hangs for 45 s, and one coordinator is dead | No wait |
| A worker wakes from a pause during that outage | It serves after 3.5 s. We blamed a hanging read, which held up the next call to the coordinators. The two now run apart, and it still takes 3.4 s, probably to learn from etcd that the record hasn't changed |
| Two coordinators restart during that outage | Every worker stops, as designed. They serve 0.9 s after storage is back |
| 6,000 tenants wake on stores that run a tenth of the time, and a worker dies | Open tenants wait at most 4.4 s, with no error |
| Two workers are wiped | `accept-loss` takes 33 s. No other tenant waits, and no worker exits |
| A real etcd, and storage hangs for 40 s | No wait. A later `accept-loss` refuses until the warrants have expired, and then succeeds |

Answers, delegated answers, each part of a cursor and a standby's confirmation all check the term as their last step. An answer can still be delayed after that, as on any network,
but it then reflects only commits from before the term's end, which the operator has given up.

It found four bugs: [a copy of a coordinator spoke for the original](bugs/copied-coordinators-speak-for-originals.md), [a failed write dropped the warrant](bugs/failed-write-drops-the-warrant.md),
`accept-loss` [passed over tenants whose workers were starting](bugs/accept-loss-passes-over-starting-workers.md), and it could bar a new worker that had answered before it enrolled (`TestAWorkerThatIsStillEnrollingIsNotBarred`). The slow seed of the simulation, 4374, [had nothing to do with terms](bugs/marks-fill-the-log.md).

The tests that terms replaced are as strict, or follow the change. No existing case of the model, the simulation or the trials was loosened. `rebuildFromStorage` passes only with a short `--outlast-storage`, which is the price named above.
The test of a worker that can't enrol now gives it an earlier enrolment before it moves a tenant there, since it can otherwise take none.
