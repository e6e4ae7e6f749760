# The checker

## The problem

Paddock's promises are about what clients see while nodes fail. The model and the simulation check the
protocol, but not HTTP, SQLite, receipts, files, the router or the way they are wired together. So one
checker was written apart from the system, from the promises alone, with an HTTP client of its own. It had
to judge a million operations, run without root, and say which request proves a break.

## How to decide linearizability

| Option | Cost | Verdict |
|---|---|---|
| Search every order, with Porcupine | Exponential in the number of operations open at once. A 20 s pause leaves hundreds open, and one with an unknown outcome never closes | Not built for long runs. It is the reference in a property test, on histories of up to 7 operations |
| Every read returns the whole list, as in Elle's list-append | A hot tenant's list has 100,000 entries by the end, so the history grows with the square of the run | Not built |
| Every answer shows the list's length and a chained hash; the list is read once, at the end | 16 bytes an answer. The final list is the only possible order, and one sort compares it with real time | Chosen |

`BenchmarkMillionOps` takes 1.2 s. On the run of 1,038,797 operations, ending the clients, reading the books,
loading the 62 MB history and checking it took 20 s together. The hash is computed in SQL, by the same
statement that appends, so the database under test can't answer correctly from a wrong state.

## Books that go back, or end

A final list gives the order only while a book grows. A restore takes it back, and a deletion ends it. So the first
checker left out restores, reused names, revocations and limits, and a second one, also written from the documents
alone, added them.

| Option | Verdict |
|---|---|
| Restore the lasting tenants too, and order their writes by `Paddock-Txid` | Not built. It trusts a number that the system reports, and a write with an unknown outcome that a restore undid leaves no trace. It would also have weakened the exact check |
| A rule for each promise, on intervals: "refused if it began after the revocation was answered" | Not built. Each rule misses what happens while calls overlap, and that is where the doubled revocation below showed |
| Short episodes on names of their own, and a search against one specification of a name | Chosen. The specification is about 100 lines, and one search covers all four |

The search that was too costly for long runs is cheap here, because an episode bounds it: 60 operations, 8 open at once,
and no more after 4 unknown outcomes. Eight unknown writes that no order explains take 0.13 s
(`BenchmarkWorstEpisode`). A search that runs out of time counts as a break. An episode leaves its tenant alone for up to
15 s before the last read, so that an attempt stuck in a cut link has something to harm.

The added clients and the changes of membership draw from random streams of their own, so an old seed keeps its faults
and its operations.

## How to partition without root

Network namespaces are the real thing, but need root or unprivileged user namespaces, which some
distributions turn off. So each listening address gets a TCP relay that can hold bytes back. Two details
decided whether that tests anything:

- A relay must know who dialled. Reading `/proc/net/tcp` took 14 ms on an idle machine, which would have
  hidden the "under 100 ms" figures. One `sock_diag` request finds the socket, and `/proc/PID/fd` its owner.
  No node needs to help, etcd included.
- Failover after a crash starts with "connection refused". A relay that always accepts would turn every kill
  into a timeout, so it listens only while its node does.

A relay doesn't reproduce TCP's back-off after a long cut, and a killed process keeps its page cache. The run
on separate machines covers both.

## Clients that don't wait

A closed-loop client stops sending to a paused worker after one request. But the stale read that matters is
sent *after* the successor has committed. So each client moves on after 250 ms and leaves its request open
for up to 30 s. A paused worker then wakes to requests from every moment of its absence.

## What it found

| What clients saw | How it was found | Cause | Fix |
|---|---|---|---|
| A deleted tenant came back, with its data | Once in 1,038,797 operations on nine machines | A writer was cut off in the middle of a fork. Its successor made the fork, the client deleted it, and then the first attempt reached storage. The source's lease fenced nothing, since a fork writes under another name | A claim of the new name counts only if the source's lease is confirmed after it |
| The same, and under a name that had since held another tenant's copy | Seed 30028, once the clients reused names | A forwarded attempt sat in a cut link, and reached the same writer 6 s after a relayed one had succeeded | A fork leaves a receipt, as SQL does |
| An answer after 10.3 s | Seed 10007, with two stores down | A large write uploads its pages before it commits, and waited for storage without the request's deadline, holding the write turn | Waits for storage end with the request's patience |
| A store never came back | `TestEveryFaultOnEveryRole`, when a flipped bit landed in Pebble's options file | Pebble doesn't call that corruption, nor a spoiled manifest, so the store exited at every start | Any failure to open the index that isn't the system's refusal has it rebuilt from the peers |
| A repeated COMMIT got `STREAM_EXPIRED`, where the first had succeeded | Seed 2000 | A transaction whose writes had all failed left no receipt | A COMMIT that tried to write has one |

With episodes and migrations, in their first half hour:

| What clients saw | How it was found | Cause |
|---|---|---|
| A write of 768 KiB passed a `transaction_bytes` of 265 KiB | The first run, with no fault | Pages taken from the free list weren't counted |
| Tokens made after a revocation had taken effect were revoked by it too | Seed 50007, during a move | The revocation was published before its receipt was logged, so the next writer ran it again |
| SQL got 404 after its tenant's creation had been answered, and a `DELETE` got 204 and deleted nothing | Seeds 50015 and 50019 | The request shared the result of an open that had read storage before the creation |
| A move to a deaf worker, an import and a migration waited for as long as a cut lasted | Seeds 50011, 50020 and 50026 | They had no deadline. The move also held up its tenant's other moves and its deletion |

Later, seed 70006 left a restarted store listed as down for good. Its last process's farewell had sat in a paused etcd
server, and applied after the new one had registered. A node now announces itself again when its key holds another's words.

Slow storage matters more than faults for these. On the code before the fixes, 639 episodes under 17 faults showed no
wrong answer about a name or a token. With `--worker-arg=--storage-delay=20ms` and 32 episodes at a time, one run of 80 s
showed 11. One of them was a hole that had been found by reading: a write with the admin token ran on a tenant, and its
worker's second attempt ran on the next tenant of that name. The specification also forbids a fork made twice and an answer
from an unsettled head, but we didn't see random runs on the old code hit those, so their scripted tests remain the guard.

The fork that came back had been there through 49 passing runs on one machine. Those forked once in 5,000 operations,
and the window needs a fork to be in flight when its writer is cut off. With `--ops` set to forks, moves and
sleeps, three of five runs of about 80 s failed on the unfixed code, and those seeds pass after the fix. More
operations of the common kinds would have added little: the mix matters more than the length of the run.

## Where the checker was wrong

- It took every `SQLITE_BUSY` in a transaction for a break. A transaction begun with plain `BEGIN` is a reader
  until it writes, so others may overtake it, as in SQLite. The check now allows that error only on its first
  write, and requires that it then writes nothing.
- It reported 10 s outages that its own clients caused: two abandoned transactions in a row, each holding the
  tenant for the documented 5 s. Clients now leave 6 s after one. The limit is real, and is in the guarantees.
- It held moves to 10 s while storage was down. That bound is for SQL requests.
- The first attack on the store's fence asked the deposed writer to put the tenant to sleep, and passed with the
  fence switched off: the worker saw that the head was cold already, and never published. The first zombie test
  counted no refusal at a standby, because storage told the zombie first, and the second sometimes none at a store. A fault test that passes may simply not
  have reached its target, which is why each safeguard has a test that must fail without it.
- The third zombie test cut off the other workers only as the zombie woke, so their fences were already in its sockets and
  stopped it within milliseconds. It passed on a checkpoint that happened to be under way, or on refusals of later leases.
  With both ruled out, it failed 6 runs of 6, with or without the window on uploads. The cut now comes before the pause, and
  only refusals after the waking count.

## Four checks that their authors loosened

Each was judged again apart from its author. In all four the old check asked for more than is promised, and the new one
gave away more than it had to. Each of the three in the checker now has a doctored history that the loose form accepts.

| The old check, and why it was wrong | What the loose one let through | Now |
|---|---|---|
| Only one of two racing deletions gets 204. A worker that resends can't tell its own first attempt from a rival | After one deletion with no answer, any later 204 for a missing tenant | A 204 must have begun before any client knew the tenant gone |
| A quick 504 is an outage. But if the tenant or token ends between two attempts, nobody can say what became of the first | Every quick 504 in three episodes of five, whether or not anything had ended | A deletion, or a revocation of that token, overlaps the request. Or it came earlier, and the request met a fault or took 100 ms |
| `show` gives the limit in force. With a silent writer it gives the last checkpoint's, as documented | While one change had no answer, `show` could lack another that had been answered | It has every change that was answered before it began |
| Every tenant of the S3 rebuild is still cold. A late copy of a request may wake one | Every tenant waking by itself after its sleep | Most must be cold. In 15 runs, all 120 were |

The second was first tightened too far, to faults alone. Seed 72000 then showed a dead token getting 504 after 154 ms with no
fault in force. A worker that is silent for 100 ms is passed over, whatever the cause.

## What the runs never reached

Comparing the documents with the checker found some gaps, and a build with `-cover` found more.

| Gap | Now |
|---|---|
| Nothing in a history tested the promise about superseded leases by itself | Lease numbers must rise with real time. With `c5` or `standby-fence` off, they don't |
| Every argument was an integer, which is parsed at once. A text or a blob left pointing into a reused buffer couldn't show | Each write carries one that only its mark gives, and gets it back |
| No request used a shared connection or stored SQL, and no client hung up early | A third of the requests are shared, by a client written from the API's page. Some are interrupted |
| The report said "kept" of promises that the run hadn't tried, such as forks at a time with `--url` | It says "not judged" |
| On separate machines the bounds on time were never judged, since the checker didn't know the faults | `verify check --noted` takes them from a file |

## The check on ten machines

Eighty runs on one machine broke no promise of safety, and the second dense run on ten did. It needed a split that outlasted
the 8 s after which a worker is listed as down, with a migration in its last seconds. Cuts in the runs on one machine mostly
ended within 6 s, and the first dense run missed the window.

| What clients saw | How it was found | Cause | Outcome |
|---|---|---|---|
| The old schema, after a migration's call had named no silent worker | 46 reads in 783,508 operations | Workers that were listed as down were neither asked nor named, but were only cut off | They are named. The run was repeated with two longer splits |
| A move to a deaf worker waited for the cut to heal, and so did its tenant's deletion | Seed 70209 | The earlier fix sent the deadline to the target, which never heard it | The sender keeps it too |
| 429, 503 and 504 through healthy workers, under one fault | Writes of 8.95 s in a 12 s cut, so we tried 32 s: 38 errors in 335 writes | A worker that reaches its standbys but no store keeps its tenants, and a large write holds the turn | [It now hands them over](marooned.md) when only it lacks storage |
| Nothing, but an error that commits may be missing | The logs of all three dense runs | A member whose new replica wasn't on its slow disk yet. That looked like a second emptied disk | [Ids now tell the two apart](alarms.md) |

The fault `partial` cuts a node off from a random set of others, so it seldom picks all the stores and too few workers to cause a
takeover. A fault shorter than 10 s can't break a bound of 10 s, either. The single faults on separate machines therefore last 12 s.

## The checks on thirteen machines

With one worker to a machine, and more cuts from the stores, no run broke a promise of safety. Five of the seven runs of single faults
broke a bound on time. [The list of earlier runs](verify-runs.md#earlier-runs-on-separate-machines) has them all. The first three of those showed slow forks
and moves, and errors through healthy workers, and were fixed by `f5cca5b`. The later runs found these:

| What clients saw | How it was found | Cause | Outcome |
|---|---|---|---|
| Nine refused connections, just after the cluster was whole again | The record ends a fault as soon as the status allows | A restarted worker was listed as up 0.2 s before it listened | It is listed as catching up until then |
| A fork took 11 s through a worker that was being cut off | A trial run | Each read of a head had 9 s of its own, and so had the router | All its waits share one limit |
| `redundant` returned 51 s after a store was emptied, and 44 s after the first fix | Emptying a store late in the run, with 3 GB. Early in the run it takes 3 s | The copies from the two peers waited for each other, so the slower link set the pace | [Each has its own window](stores.md#an-emptied-stores-files). 3 GB then took 28.7 s, over two links of 66 MB/s |
| "Not redundant" with no fault in force, in 13 to 87% of answers | Asking for the status ten times a second, through a run that passed | A store refused a peer's file once the next lease was claimed, and then searched for it | [It keeps the file](stores.md#passes-that-nothing-called-for). No such answer in 3,322 |
| Nothing, but a sweep of migrations started again 83 times | The nodes' logs | A tenant was deleted after the sweep had listed it | It passes over that tenant. It still starts again if the deletion leaves an attempt in doubt: 5 times in the last two runs |

The checker's verdict would have shown neither of the last two. It doesn't ask for the status of a cluster that it joins, nor read its logs.

The store that was emptied in the last run had two equal links. So that run doesn't show the gain with unequal ones, which only the test with relays does.
It does show that the limit of 30 s is now one on data and bandwidth: the copy used about four fifths of what plain TCP got.

## The attack on the store's fence consents to its loss

With that fence off, the old writer's head wins and the tenant waits, so `deposedWriterFlushes` now calls `accept-loss` before the books are read. An independent tester (a model) judged it as strict as before, and ran both halves.
With every safeguard, any tenant that waits fails the test, so the consent can hide nothing. Without the fence, the checker must still report a lost commit.
That half now shows a little less: the loss is seen after an operator's consent, and the test doesn't tell a silent loss from a wait.
The commit that made this change says that replicas are now fsynced before a head names them. That is wrong: the tenant waits because the stale head names replicas that are gone.

## Wrong guesses

We expected the first runs to lose commits in takeovers. None did: that code had been through the model and the
simulation. What broke was at the edges that those leave out, in requests that act on a second tenant or wait
for storage in the middle of SQL.
