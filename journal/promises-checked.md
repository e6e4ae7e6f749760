# The promises, checked before 0.4.0

Independent testers (models) each took an area. They listed what the manual promises, read the code behind it, and tried it on running clusters under faults.

## Backups, restores, history and feeds

A script kept its own SQLite copy of every state of 45 names, and recorded each request and answer. Its clients wrote, with and without batons and concurrent transactions.
They also restored, forked, branched, imported, deleted, purged and undeleted tenants, in two groups, of which one took migrations. Meanwhile the script killed, paused and cut off nodes, killed all at once,
cut off and divided the followers, pruned, and deleted objects from the place. After about two minutes it killed everything, restored the backup into a cluster of another kind, and went on there.

Four such runs had 16,447 commits, 174 faults and nine lost regions, on a machine whose load was 70 to 160. The clusters had level 1, level 2 or an upgrade half-way; three stores, six stores or S3; and two or three disks.
Places were directories or buckets. One run had 3,000 further tenants, and a retention of 20 s.

| Promise | Trial | Verdict |
|---|---|---|
| The lag is never optimistic | 503 exports from the place, and 388 names after a lost region, against what was acknowledged before the reported moment | Held. That moment was 3 to 10.1 s before the loss |
| A restored tenant is whole, with its id, group, limits and history, and takes no migration twice | The same names, at their latest state and at earlier txids and times | Held |
| A request that is sent again gets its first answer from the new cluster | Each tenant's last two requests | [Broken for a `COMMIT` on a baton](bugs/resent-commit-refused-after-restore.md), and fixed. 299 resends then held |
| The old region can't change the place, and its further commits can be retrieved | It was started again each time. 67 tenants' feeds were read from the cursors of `backup missing` | Held |
| What the place loses is copied again | 14 times, a quarter of a directory's layers, files or index parts were deleted | Held, in 7 to 29 s. Twice a run first failed, naming a tenant that it still lacked |
| Nothing is pruned while the latest snapshot has lost a file | Reading, and then a test | [Broken while a follower mends a loss](bugs/prune-takes-last-whole-snapshot.md), and fixed |
| A restore names the tenants whose files are missing | Reading, and then a test | [Broken at the same moment](bugs/mending-backup-hides-lost-files.md), and fixed |
| A snapshot and a prune erase a purged tenant | A search for its files | Held |
| A backup is restored only at a level that can read it | Level 1 into 2, and 2 into 1 | Held: the second is refused |
| A txid or a time gives that content, for as long as the retention | 3,504 exports, 978 restores, 353 forks, 153 undeletes and 82 tenants from the place | Held. With 20 s of retention, the latest time that was refused lay 20.1 s back |
| Restoring many tenants restores none twice, and can be undone | 400 tenants, with the command and a worker killed three times, and writes in between. A branch and a namesake were among them | Held |
| An import appears whole or not at all | 71 small ones, and one of 137 MB whose worker was killed twice. That was also forked, restored and taken through a lost region | Held |
| A branch keeps its expiry in a restored cluster | One of 50 s, and one of a day | Held |
| A tenant's feed gives each commit, and a cursor beyond a loss gets `START_AFRESH` | A copy built from 12,959 commits, compared after each | Held |
| No tenant's last change goes without a notice | 15,910 changes, each with a minute for its notice | Held |

`paddock verify --follow --concurrent --group-size 6 --commit-disks 3 --zones --large-mb 20` also kept every promise that it judged, through 20 faults.

One rule was missing from the manual. If one part of a backup is behind, a tenant that was deleted since may come back though its group has gone, or take the migrations of a later group of that name. It now says so.

These weren't tried: a tenant of several GB, a bucket that loses objects, and a kill in the middle of a large fork or restore, which were over too soon. Each cluster was copied in about 3 s, so few faults fell into that time.

## Embedded replicas, restarts, old disks and power cuts

Most of these ran on a machine whose load was 60 to 140. Each trial ran once, unless its row says otherwise.

| Promise | Trial | Verdict |
|---|---|---|
| A replica equals its tenant at some commit, and a sync brings all that was acknowledged before it | Both clients made 1,373 syncs beside transfers, on two disks and on three. The 36 faults were kills, pauses, sleeps, full stops, power cuts, and old or empty disks at a worker or a store | Held, also after failed syncs. None had to start afresh |
| A replica starts afresh on an old copy of storage | Deleted marks, new directories, a damaged mark, and a copy that 0.3.0 had written | [Broken in the last two](bugs/replicas-trust-storage-without-a-mark.md), and fixed |
| The same, in a fleet that is half upgraded from the base | Deleted marks | Only once `accept-loss --all` had run, as on the base itself. Left, since no release has the base's behaviour |
| Otherwise a replica goes on | Each worker replaced in turn, and one alone with its mark, on stores and on S3; a cluster of one worker; a new worker among the base's, and its roll back; a new cluster's first second | Held, but for that second, which is fixed |
| A new worker that is alone serves no replica of libSQL | On stores and on S3 | Held. The client's error names the remedy, and it synced once another worker was back |
| A restarted node counts at once while another is away | Nine workers and 1,000 tenants: one hangs while another crashes; a store restarts while one is down; two zones lose their link, and a worker dies | Held. The longest wait was 2.1 s |
| One old, empty or damaged disk loses nothing | `paddock verify --seed 12`, with 21 faults drawn from those, overlapping restarts, full stops and power cuts | Every promise that it judged was kept |
| On three disks, tenants go on after a power cut with a worker off | 450 tenants; and six cuts of [mixed fleets](three-disks.md#beside-an-older-worker) | Held. The longest wait was 3.8 s |
| On two disks they wait, the status names them, and removing the worker loses nothing | 450 tenants | Held. 139 waited, and it counted 139 |
| Six stores and three disks bear power cuts and silent zones, with old disks among the survivors | `paddock verify --seed 11 --commit-disks 3 --group-size 6 --proxy`, with 21 faults | Every promise of safety was kept. **The run failed,** since [one long cursor took 10.8 s](leads/clients.md). Two of its three cuts found five or six tenants on two disks, which waited and were named |
| No read is stale on three disks | A paused zone under 20,000 requests a second, seven times | Held. Reads [waited too long](bugs/late-standby-holds-reads-too-long.md), which is fixed |

The tester also read the reasons for which nine suspicions about [storage](trials/storage.md#suspicions-of-a-wrong-answer) and [the shell](trials/clients.md#suspicions-of-a-wrong-answer) were dropped, and found no fault in them.
It checked six against the code or its tests. For `meet`, the standbys in `tenant show` and the CRLF script, it judged only the argument.

No machine really lost power: its processes were killed, and their witnesses removed.

## Queries, fixes, groups, branches, migrations, tokens and limits

A script recorded 98,872 calls, while it killed, stopped, paused or cut off nodes 92 times, eight of them by killing all at once. Each write, fix and migration left a mark of its own in 24 tenants, half of them concurrent.
Two of its four runs began at level 1, with nodes changing between b26b9e85 and this build, and finished the upgrade under load. All used own stores.

| Promise | Trial | Verdict |
|---|---|---|
| A query has each tenant once, no branch, every earlier commit and one schema, or else fails | 948 commands | Held. One failed, rightly, for a migration that was added meanwhile |
| Cold tenants stay cold and unbilled, and `--into` resumes | 1,100 tenants, with the command interrupted twice and no other fault | Held |
| A stuck tenant is named, and SQL that writes or a wrong selector is refused | By hand | Held |
| A fix applies once, and a dry run never | 202 fixes, with racing and later repeats, beside 6,041 `DROP TABLE IF EXISTS` of either table of keys, in savepoints and concurrent transactions | Held |
| An application can't lose a key | Reading, and then both names at once, views, triggers and foreign keys | [Broken by a view or a temporary trigger](bugs/moved-keys-vanish.md), and fixed |
| Keys go with the content | Exports dumped by `sqlite3` and Python, under each name, loaded in six ways. A feed and 3,221 syncs of a replica, during the drops | Held |
| Each migration applies once, in order, and is in force after `add` | 74, of which those at level 2 also dropped the keys | Held |
| A held tenant refuses writes, and too low a `--has` doesn't release it | 144 restores and repeated releases | Held once no node was of b26b9e85, which accepts such a release. No migration applied twice |
| No tenant is left without its group or its limits | 318 creations raced a group's deletion | Held. But four times b26b9e85 deleted a group, and this build made it again without its limits. No release has that build's groups |
| A branch takes no migration, expires, and can be undeleted | 165 branches, of which 117 were undeleted after their expiry | Held |
| A deleted tenant comes back whole, with its limits and no old token, and a purged one never | 1,041 lives, with revoked, read-only and expired tokens | Held |
| A named token keeps to its scope, and ends on every worker | 430 tokens | Held |
| `ALTER COLUMN` keeps `AUTOINCREMENT` from using an id again | By hand | [Broken where it adds that](bugs/new-autoincrement-reuses-ids.md), and fixed |

`paddock verify --seed 4601 --concurrent` kept every promise of safety that it judged, but failed: three forks of the past took 11 to 15 s. The load on its 18 cores reached 150 about then.
The same command passed at a load of about 30. Starvation is the likely cause, but those forks weren't traced.

The manual was wrong that a group loses its limits when an undelete brings it back. It also didn't say that keys outlast the dropping of every table, so that a fix passes over older rows that are loaded afterwards.

Three tests had been changed. `TestAFixAppliesOnceAndGoesWithTheContent` only has the new name, and `TestAReleaseNeedsToKnowWhatTheTenantHas` follows the new rule with more cases.
`TestOnlyADumpOrAFixChangesTheKeysOfFixes` had stopped checking that `CREATE TABLE IF NOT EXISTS` gives a transaction no right to the keys, and now does so again.

## Requests, clients, the proxy and upgrades

A script recorded each call of `@libsql/client` over HTTP and WebSocket, of paddock-fetch and of the Go client, through two proxies and straight to five workers. Three of its six tenants had concurrent transactions.
It killed, stopped and paused workers and proxies, broke clients' connections, and moved tenants and put them to sleep. Three runs had 230,222 calls and 102,501 commits. The first was an upgrade from the base, and the others had 65 faults.

| Promise | Trial | Verdict |
|---|---|---|
| An acknowledged write applies once, a refused one never, and no transaction by half | Each call against the final rows. Some callers ignored errors, and committed | Held |
| A read shows all that was acknowledged before it, even if the proxy takes it for a commit | Every read, and 33,549 batches that began with a write which changed nothing | Held. After a wrong guess the proxy only asks the standby later |
| A repeated key gets the first answer | Go's `Batch` and `Transact`, each called twice with one key | Held |
| Concurrent transactions are serializable, and a report sees one snapshot | Transactions read a counter and wrote it back | Held |
| Through a proxy or Paddock's clients, a worker's fault fails no single request | The same runs | Held. The longest took 9.7 s, on a link that was also broken many times a second |
| A stopping proxy fails no caller that awaits its calls | The restart's four tests, and transactions that await a call outside themselves | [Broken for the last](bugs/drain-closes-before-next-call.md), which are rolled back. The manual now says so |
| An upgrade and a roll back give no error, and no wait over 1 s | `bench app` from the base, once by zone, and once by node with a kill | Held. The longest waits were 193 and 272 ms |
| The same for stock clients, also through the base's proxy | 23 restarts of nodes, one of them a kill | Held. The longest single request took 174 ms, and 1.3 s when a worker was paused half-way |
| `upgrade finish` names old nodes, and afterwards an old worker exits | The same run | Held |
| In an overload, the tenant that has had fewest goes first | Reading, and then a test | [Broken by a flood that claims the write turn](bugs/claimed-turn-starves-other-tenants.md), and fixed |
| A transaction is run again only if that can help | A statement of 34 MB | [Broken in paddock-fetch](bugs/transaction-repeats-too-large-request.md), and fixed |

Nodes were cut off only by `paddock verify --seed 46 --proxy --concurrent --zones --workers 6`. It kept every promise that it judged, through 50 faults and 256,353 requests, and its longest outage was 4.9 s.

The tester only read the client's widening window and the resent `COMMIT` of a restored cluster, and found no fault. Nor did it find one in [the mending of a backup](bugs/mending-backup-hides-lost-files.md), whose test now also takes a snapshot and prunes.
It judged the changed `restart.test.ts`, `fetch.test.ts` and `released_test.go` as strict as before. By CI's list of suites, each test that moved to the tag `long` still runs there, and under the race detector if it did before.

## Go-betweens, zones and failovers

This check is partial. Its one run under faults was `paddock verify --seed 71`, on nine workers in three zones, for four minutes. That build was altered to use go-betweens in so small a fleet, also between connected workers. We didn't count how many requests took one.

| Promise | Trial | Verdict |
|---|---|---|
| No request applies twice, applies after a refusal, escapes its token or reaches another tenant | 218,252 requests, with transactions and moves, under 35 kills, pauses, partitions and faults of a zone | Held. Cursors and bodies over 64 KiB never take a go-between |
| Every tenant is served again within 10 s | The same run | Held. The longest outage was 5.1 s |
| An earlier release is never asked to go between | We only read the code, which waits for level 2 | No fault found |
| Each copy has a failure domain of its own | Placement alone, in 20,000 drawn fleets of 2 to 60 workers, with uneven zones, flat names and shared machines | Held. In about one fleet in 15,000, the buddies depend on the order in which the fleet is listed |
| Lost packets or heartbeats never put every zone out | We only read the code, which keeps half of the running workers at work, in two domains | No fault found |

These weren't tried: a lossy zone, coordinators that are away, workers with different views, the balancer, wake storms and overload.

## The last check

An independent tester (a model) repeated the check on 7ae0b688, built with `-tags faults`. Each run was made once, two at a time on 16 cores, at a load of about 6 to 23. **Two of the ten runs failed.** None lost a write or applied one twice.
Each `verify` drew faults for three minutes. The scenarios had nine workers in three zones and 1,000 tenants.

| Run | Verdict |
|---|---|
| `verify --seed 90401` | Passed, with 136,011 requests and 16 faults |
| `verify --seed 90402 --zones --workers 6 --proxy --concurrent --follow` | Passed, with 309,306 requests and 18 faults |
| `verify --seed 90403 --zones --workers 6 --group-size 6 --commit-disks 3` | **Failed,** with 215,488 requests and 12 faults. See below |
| The scripts of 23 earlier bugs | All passed |
| One worker hangs while another crashes | Passed. The longest wait was 1.7 s |
| A store restarts while another is down | Passed, with 1.8 s |
| Two zones lose their link, and a worker dies | Passed, with 0.3 s |
| A zone loses packets | Passed, with 2.2 s. When the status was well again, every lease still had only two members |
| A zone falls silent | Passed, with 1.3 s |
| 1,000 tenants wake at once beside 1,200 open ones | **Failed.** The open tenants' p99 was 137 ms against a limit of 100, at a load of 9. No request failed or took over 0.2 s. We didn't trace it |

The third run failed in one tenant, while no worker could reach storage. Three requests through the proxy took 10.8 to 12.4 s, which **breaks the promise of an answer within 10 s.** This is not fixed, and has no test.
Ten statements also got `SQLITE_BUSY` after waiting for another that was adding rows. The manual has that error, but the checker doesn't allow it there, and reported nine of them under *half a transaction never commits* and one as an undocumented answer.
None of the nine committed: each was rolled back, or got `STREAM_EXPIRED` for its `COMMIT`. The likely cause is that a statement waited for storage while it held the right to number rows, and that `awaitNumbering` waits off the request's clock. We didn't confirm that.

The three runs' longest outages were 22.5, 37.1 and 37.9 s. Each fell in a time without storage, for which the bound on serving a tenant again doesn't hold.

### What no check on this page covers

`verify` judges each of the ten headline guarantees. These narrower promises rest on the project's own tests and earlier runs alone.

- Fsync under a real loss of power, and anything at full size: a worker that dies with 8,000 tenants, a tenant that moves at 500 commits a second, a tenant of several GB, or the cost of millions of idle ones.
- The lifetimes of keys, an hour without storage, and the erasure of a purged tenant from workers' disks within an hour.
- The silence of workers whose loss was accepted, the loss of two disks, and service with every coordinator down.
- That SQL can reach no file, and the rotation of keys and of the admin token.
- Wrong clocks at workers. The last three runs drew one jump of a clock, at a store.

None of the ten runs used S3, mixed releases or a deliberate overload.
