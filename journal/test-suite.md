# The suite on two cores, and on 32

## The problem

The tests must take under 15 minutes on two cores, and no package may pass Go's limit of 10. Package `e2e` ran one test at a time, and took
420 s on a large machine. The benchmarks' tests took 200 s, and the fault tests add up to about 800 s, of which two cores run two at a time.
All figures here are single runs, on a machine that others were using.

| Tried | Outcome on two cores |
|---|---|
| Three `e2e` tests at a time, beside the fault tests | Stopped after six minutes. The cores were saturated: a fault test of 21 s took 71, another had three requests over 10 s, and a stock client's suite ran into its own timeout |
| A lock, so that the two packages take turns | Built, and removed before it was timed. The wait counts against the package's limit, and idles one of `go test`'s two lanes |
| The fault tests last, as package `trials`; the stock clients' suites one at a time; five long tests behind a tag | 12 minutes and 1,070 s of CPU: 338 s for `e2e`, 317 for `trials` |
| Two more behind the tag | Kept. They had taken 72 s and 24 s. The next run met a far busier machine, and took 13.4 minutes and 1,140 s of CPU |
| Linking the program without debugging tables | Kept: 5 s in place of 11, for each of three packages |

With an empty build cache, compiling and linking everything takes 590 s of CPU, which is why 12 minutes wasn't enough.

## Wrong guesses

- That the tests mostly wait, so that running more at once would be enough. A cluster under the verifier's traffic takes about a core,
  and its profile is flat. Only the order of packages, and running fewer, helped the fault tests.
- That the comparison's steps could be shorter. The generator counts in whole seconds.

## CI on 32 cores

CI took 37 minutes, and mostly waited: packages ran one at a time, because a node that is starved of CPU is taken for down, and `e2e` ran three tests at once on any machine.

| Option | Outcome |
|---|---|
| Raise `-p` and `-parallel` | Not tried again. Earlier trials passed eight at a time on seven cores, and always failed at ten, so every new test would move the edge |
| Shards on cores of their own, the longest first | Chosen. Most get two cores, which is the machine that the tests were written for, so no test meets anything new |
| A network namespace for each shard | Not needed. Clusters already hold their blocks of ports across processes, and SeaweedFS names its sockets in `/tmp` after its ports, which would then collide |
| A disk in memory for each shard | Rejected. An fsync would take no time, which eases every test that races one |

`internal/lab/shards` builds each test program and each `paddock` once, with the linters beside it. It asks each program for its tests, so one with no recorded time is still run, and one that never reports an end fails the run.
Recorded times decide only how the tests are packed, into shards of 100 s. The shards' times add up to about 75 minutes.

The race detector's shards now have two cores, where they shared 32. It finds races by what happens before what, and not by their collision, but it does meet fewer interleavings. The cluster under `-race` has four.

### Wrong guesses

- That two cores would do for the trials. On them, and beside other work, one trial met [the rivalry on slow stores](bugs/slow-fsyncs-prolong-rivalry.md). Before, each had most of the machine. They now get four cores for two clusters.
- That two shards could each build the JavaScript clients. One would rewrite files that the other was reading, so the build is now incremental, and CI does it first.
- That a green CI says that the README's command works. In shards no package meets Go's limit of 10 minutes, and new tests that wait out a term of 30 s had added a third to `e2e`. With ten of the slowest under the tag `long`, it still ran out of time on two cores, with 25 tests to go. Another 19 followed. CI runs them all.

### Runs

Each is the whole of `.ci/run` on 32 cores, with its tools installed and most of Go's build cache warm. A first run on a new machine also installs and compiles.

| Commit | The machine | Time | Outcome |
|---|---|---|---|
| Before the trials had four cores, and without the linters | Busy | 7.3 min | The rivalry on slow stores |
| After the first fixes | Very busy, at a load of 70 | 8.2 min | A new test demanded 409 where a 504 was right. It now resends its key |
| 0e8752c6 | Lightly used | 7.4 min | A test still expected the old words of a message |
| 92b4160a, a fresh clone | Lightly used | 7.6 min | 2,950 tests passed |

### The README's command on two cores

It took 19.6 minutes while other work had the other cores and the disk, and failed: `e2e` ran out of time, as above, and three trials failed. One had two errors other than 429, one waited a minute for a slow worker to be
evicted, and in one a move got its 504 after 10.3 s. Nothing was lost. Afterwards `e2e` alone took 7 minutes. On an otherwise quiet machine the trials passed in about 6, twice, as did 0.3.0's beside them.
So the whole should take about 16 minutes, which is a sum and not a run.

One of those passes was narrow. `TestASlowWorkerLosesItsTenants` took 64 s in place of 9, with two waits of at most 60. As in its failure, it had been paired with the trial of every fault, which fills both cores.
A worker is evicted only while the others have room, so that is the likely cause. The code that judges it is 0.3.0's, but we didn't try that pairing there.

### The same command, after 0.4's features

By then the tests took about 1,950 s of CPU, which is over 16 minutes on two cores even if nothing waits. Linking adds 95 s, and an empty build cache another 700.

We first looked for a cheaper cluster. The smallest end-to-end test takes 2.1 s of CPU, but its profile is flat: the largest parts are zeroing huge pages, at 10%, and the packages' initialisation, at 7%.
Fewer seeds or shorter faults would have eased the tests. So the slowest went under the tag `long`, unchanged. The quick suite keeps the main test of each kind, such as every fault on a worker, the zombie writer, the kill of every process, and the simulation's seeds.
`devtest.Long` now skips nothing under `-race`, since CI's race suite would otherwise have lost the packages' slow tests.

### The benchmarks' shards

A fifth run, on a slow host, failed in `e2e/bench`. With 12 copies at once on two cores each, `TestBenchmarksRunAtASmallSize` then failed 8 times, always in `stampede` and twice in `large` too.
The refusals were right. The test made the tenants few and small, but left the rates as they were: a stampede offered 1,500 commits a second in an open loop, beside another test's cluster.
One of those logs shows 1.7 ms of CPU for a commit of `large`, at which two cores serve 1,200 in all. Bystanders waited hundreds of milliseconds before any worker was killed.

| Option | Outcome |
|---|---|
| Eight cores for the shard | Kept, since it keeps the full rates where there are cores for them. It does nothing for a machine with two |
| Count `OVERLOADED` as no failure, or send the request again | Rejected. The test would no longer notice a failover that sheds a load that it could have served |
| On under eight cores, offer as much for each core as on eight | Chosen. Two cores get 125 commits a second for a hot tenant, and still no request may fail |

With two stampedes at once on two busy cores, all four at 500 had 6,660 to 10,973 refusals, and the bystanders' p99 before the kill was 0.5 to 1.2 s. All four at 125 had none. The test then passed nine times of nine on two busy cores.
Some overloaded runs also had requests end with EOF, which looked like a worker closing connections. The generator's own balancer had given up on a starved worker, and the error now says so.
An independent tester (a model) read the change. Its checks are the same, and so is its load on eight cores or more. On fewer it is lighter, so only the wide shard tests the full rate.

## A review of the changed fault tests

An independent reader (a model) went through the fault tests that had changed since 0.3.0, and found them as strict as before, apart from two. Both are mended.

| What was lost | Now |
|---|---|
| The simulation's odd clients had all become proxies, so stamped keys and the reads from a deposed writer hardly took the plain path | Two in five of all operations go through a proxy, whatever their client. That at once showed [a wrong status](bugs/swap-counts-as-repair.md) |
| `TestAnIdleTenantGoesColdAndLeavesNothing` no longer saw both standbys attach | It waits for a head that names both |

An independent tester (a model) read the changes to the model's existing files in the same span. No case was dropped, no bound was lowered, and no invariant was weakened. That of `rollback` is stricter, since it no longer excuses a loss while the slot is sealed.

### The tests that changed after that review

Another independent tester (a model) read every line that was changed or deleted in the tests, the simulation, the model and the verifier from d6901765 to e4ffcf52. Three had lost something, and are mended.

| What was lost | Now |
|---|---|
| After a power cut, the verifier excused any tenant that the status named as waiting, and then judged no bound on time. That also eased the trial in which only a store stays off | A tenant may wait only if a worker stays off |
| `TestWritesGoOnAfterARefusedSleep` no longer had its sleep refused, so it didn't show that writes resume | `TestWritesGoOnAfterASleepThatStoppedThemAndThenFailed` |
| The test of a purge during a restore no longer went on past the janitor's last visit | It runs the restore again for 40 s |

The others stand. No seed was changed, and no skip was added, apart from one move to the tag `long`.

| Verdict | Tests |
|---|---|
| As strict, or stricter | The two mends above this section, and `fault.Near`, which leaves half of the proxy's requests on the old path. `TestAStopFinishesTheRequestsUnderWay…` needs the port open during the stop, and closed after it. `TestAFileNameIsNeverUsedAgain` expects each refusal's own error. The stores' tests of voters, landmarks and leases check more calls |
| The same checks on more kinds of input | The pages' model also abandons a draft, one time in six. The restore's simulation runs two seeds in five with no rival copiers |
| Only the mock changed | That of `TestAnAttemptThatNobodyWaitsFor…` answers a resend on the shared connection, and the key must still be the same. The feed's replica takes off the read-only mark before it compares pages, and the real client's test checks that mark |
| They follow a deliberate change | A snapshot's answer names its own txid, and a new test has the cases that must wait for more. libSQL's replica refuses a local write, and a push is still refused. A restore that is run again keeps tokens unless told not to. Queries and fixes run during a restore. A takeover from two members first waits (W4). A crowd of calls is woken after 0.5 s with no success, not 0.25 |
| Deleted with their code, and replaced | Those of the restore's old calls, by the tests in `worker/restore`, whose storage also shows lone heads. The model's proposed rules, by `full.go`. Three open bugs' cases, by the tests that their entries name. [What is left of one](bugs/stop-fails-socket-call-on-its-way.md) has a case again |
| Now long, so only CI runs it | `TestAProxyOnSystemdsSocketRestartsWithNoError` |

With `--follow`, the verifier doesn't judge a prune that fails, since a follower that is starting stops one. With `--backups` it still does.

## On two cores

The README's tests passed in 14 minutes on two cores, from a fresh clone of b874ef89, with some of Go's cache warm.

All of `.ci/run` took 133 minutes there, at a6324652, while other work shared the disk. **It failed two of its 3,800 tests,** and we haven't run it again.
In `TestEveryFaultOnEveryRole`, a fork took 10.02 s, where 10 are allowed. Two trials' clusters share the two cores, and we left that so, since running them in turn would ease a fault test.
In `TestEveryReaderGetsTheRowsWrittenWhileTheLevelRose`, a worker still hadn't reached its stores 4 s after all nodes were restarted together, and answered 503. That isn't traced.
