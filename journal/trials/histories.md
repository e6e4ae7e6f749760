# Recorded histories under faults

Testers wrote their own loads and checkers, recorded what clients sent and got back while nodes failed, and held the record to the promises. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## Recorded histories, with many tenants and small caches

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 14 runs of up to three minutes,
with about 190,000 acknowledged writes, as many reads, and 270 faults. Only the last two runs had the code of 7fa45d9. All ran on three cores, with disks in memory.

Three bugs came from earlier leads and from reading: [a migration](../bugs/migration-without-room-loops.md) and
[a restore](../bugs/large-restore-never-succeeds.md) that outgrow their writer's room, and [a header](../bugs/txid-names-unseen-commit.md).
At 7fa45d9 the cases of the first two no longer show them: the migration fails with `TRANSACTION_TOO_LARGE`, and the restore takes a second.

### The checker

Each write extends a chain in its tenant, and changes rows that a trigger sums. Each read returns the chain's end, and some check all rows and indexes.
The checker holds the chains to real time and to `Paddock-Txid`, through restores. It also checks that no refused write appears, that a lease has one writer,
that a repeated key gets the same place in the chain, and that migrations come once and in order. At the end it reads every tenant, open and cold.

It caught a lost write (an unrecorded restore), a doubled one (sent again with no key) and a stale read (an old answer, recorded anew).
After a restore of unknown outcome it accepts either history. It skips pairs whose chain has a link that no read saw.

**What held**

| What | How |
|---|---|
| Requests | Batches with no key, plain keys and stamps, sent to several workers at once and again later. Deferred, immediate, concurrent and keyed transactions. Cursors, read transactions, `VACUUM` and `ANALYZE`. Hang-ups, and `Paddock-Patience` from 1 ms |
| Paths | Any worker, the proxy with its shared connections, and the Go client |
| Tenants | 20 to 8,000, of up to about 20 MB. Pages of 512 bytes to 64 KiB, each vacuum mode, FTS5 and R\*Tree |
| Settings | `--memory` from 128 MiB, `--cache-disk` from 2 MiB, checkpoints from 300 ms, sleep from 1 s, retention from 10 s, and one standby |
| Calls under load | 1,400 restores, 2,000 forks (most at a txid or time), 750 exports that were imported again, 660 deletes with undeletes, 1,500 moves, 1,400 sleeps, and migrations |
| Faults | Kills and clean stops of one, two or all; pauses; whole and one-way cuts; failed fsyncs with power cuts; full and slow disks; flipped bits; emptied directories; drains; one clock wrong by up to ten days |
| S3, on a mock | Random refusals, lost and cut replies, and writes that land up to 12 s late. They were random, and not one for each step |
| One fault at a time | With 8,000 open tenants, no single request was refused, and none through a healthy worker or the proxy took over 3 s |

Forks at the txid of a read outside a transaction always matched it. A write's header was only checked as an upper bound.

Untried: `migrate roll-back`, backups and a new group of stores under this load; keys near their expiry; and tenants of gigabytes.

## Recorded histories, while operators work

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 16 runs, with about 108,000 acknowledged writes, 57,000 reads and 370 faults.
Disks were in memory, so no power was cut. Three early runs don't count, since the load skipped a migration's number. Six bugs came from reading and from single trials:
[`add`](../bugs/add-passes-unlisted-worker.md), [`roll-back`](../bugs/roll-back-misses-running-migration.md), [an old snapshot](../bugs/old-snapshot-is-not-held.md), [a handover](../bugs/handover-in-migration-stops-reads.md),
[an upgrade](../bugs/lone-upgrade-serves-without-coordinators.md) and [etcd](../bugs/restored-etcd-freezes-membership.md).

Each write and migration extends a chain. Exports by txid give every state that a tenant had, and each answer, restore, roll-back and sampled backup is held to those and to real time.
The checker caught a write that was sent twice with no key, and a lost write and a stale read that were planted in the record.

**What held**

- Requests with no key, plain keys and stamps, resent at once and later. Deferred, immediate, concurrent and keyed transactions.
- Kills, clean stops, pauses, cuts, failed fsyncs, damaged and emptied directories, and drains. One standby, S3 on a mock, etcd 3.4, and `--peer-ca`.
- About 160 migrations, 52 roll-backs, 600 restores, 250 backups, and 10 restored clusters that knew the keys. Five upgrades from 0.2.0, a node at a time.
- Two groups added under 700 tenants while stores were killed: 344 listings and 28 full backups each had every tenant.
- A tenant with 8 GiB of answers: new plain keys were refused and old ones answered, after a failover and a sleep too.
- 19 kinds of keyed request, resent after their tables were renamed, a restore to txid 0, and lower limits. A backup to the same place after storage had gone back.

Unchecked: the expiry of keys. None expired in 13 minutes with restarts, and a run that kept tenants open was cut off before its verdict. Nor were 50 million keys, wrong clocks or faults during `restore-cluster` tried.

## Recorded histories on real disks, without coordinators, and past the keys' expiry

An independent tester (a model) extended [an earlier load and checker](#recorded-histories-while-operators-work). Seven runs, with about 56,000 acknowledged writes, 29,000 reads and 240 faults, had no lost, doubled or stale commit.
The checker caught a write that was sent twice with no key, and a lost write and a stale read that were planted in the record. At first it wrongly held a repeat's `Paddock-Txid` to the time of the repeat. That spoilt two runs' check of txids, and one of them was checked again.

Five bugs came from reading and from single trials. None loses data: [hung reads](../bugs/hung-reads-keep-tenants-down.md), [a blocked standard error](../bugs/blocked-stderr-stops-failover.md),
[a revoked token](../bugs/hung-disk-keeps-revoked-token.md), [large requests](../bugs/hung-disk-holds-large-requests.md) and [workers that stay drained](../bugs/restarted-workers-stay-drained.md).

**What held**

| Tried | Result |
|---|---|
| Five of those runs gave each node ext4 on a loop device. It was frozen, took no writes, failed writes for a moment, was shut down beneath the node, or lost all that wasn't synced. One node's at a time, or up to all | Nothing was lost. One request took 10.7 s, with several disks hung and the cores overloaded |
| Four had all three coordinators down, paused or wiped while workers and stores failed. One of them had 14 workers, and one had one standby and a mock of S3 | Nothing was lost. In the two with one other fault at a time, no healthy worker refused a request |
| Among the other faults: 21 migrations, 32 backups, a restored cluster, and about 1,000 restores | All agreed with the history |
| 8,858 keys over 17 minutes, with kills, stops, moves and sleeps: single requests, cursors, COMMITs, keyed transactions and answers of 250 KB | Of 14,011 resends, 2,078 got `KEY_EXPIRED`, and the rest their first answer. None expired early, came back or ran twice |
| A build with faults, with all clocks moved on by up to 80 hours | No plain key ran again before 27 hours, and no stamped one ever did |
| One store's disk frozen for 100 s, under large writes, sleeps, creates and exports | 2,073 calls, with no error and no wait over 1 s |

Untried: torn sectors, a real device whose reads hang, hung disks with thousands of tenants or while a group is added, a worker's new address without coordinators, and the proxy and the clients at a key's expiry.

## Recorded histories, with real power cuts

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 14 runs of one to five minutes, on four cores:
163,000 acknowledged writes, 185,000 reads, 28,000 repeated keys, 21,000 exported files and 1,185 faults. Ten runs had the code of 787b6407, and four that of 4d497aa6.

Each worker and store had an ext4 disk of its own, which a power cut shut down without a flush. Each write extends a chain, and exports by txid give the chain to which every answer is held.
The checker caught a lost write (an unrecorded restore), a doubled one (resent with no key) and a stale read (from an old snapshot).

### Two bugs

- After 3 s of TCP resets on one worker's links, tenants get 503 for up to 29 s more. A dial whose other end has died waits out the handshake's 30 s.
- An idle tenant whose head names a lease that no worker holds fails backups, while the status says that all is well. A tenant with no standby, whose worker returns empty, is one.

**What held**

| What | How |
|---|---|
| Requests | Batches, scripts and cursors with no key, plain keys and stamps. Deferred, immediate, concurrent and keyed transactions, and savepoints. Hang-ups, short patience, and the proxy |
| Calls under load | 3,700 moves, 2,500 sleeps, 1,300 restores, 1,000 forks, 80 deletions with undeletes, 280 revocations, 180 migrations, 160 backups and 1,500 listings |
| Faults | Kills, clean stops, pauses, whole and one-way cuts, 119 torn logs, 60 failed fsyncs, failed reads and writes, full and hung disks, 960 damaged spots, and old and emptied directories |
| Changes | 21 groups of stores added while stores failed, and 5 workers replaced and removed |
| Settings | 3 to 5 workers, one standby, memory from 128 MiB, a retention of 15 s, and S3 on SeaweedFS |

With that retention, four tenants went unjudged, since a point that the check needs couldn't be read.

Untried: wrong clocks, the expiry of keys, `migrate roll-back`, the Go client, and tenants of over about 10 MB.

## Recorded histories, with replaced nodes and missing mounts

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 34 runs of up to 25 minutes, on six shared cores:
333,000 acknowledged writes, 340,000 reads, 108,000 repeated keys and about 2,600 faults. The first runs had the code of 7ae50245, and the last three that of ffcf3b98.

Each node had an ext4 disk of its own, which a power cut shut down without a flush. Each write extends a chain, and every answer is held to that chain, to `Paddock-Txid` and to real time.
The checker caught a lost write (an unrecorded restore), a doubled one (resent with no key) and a stale read (from an old snapshot).
Two early runs failed on its own mistakes, which were mended: it asked a worker that had yet to start, and it took a quoted `OUTCOME_UNKNOWN` for the error's code.

It found two bugs: [a replacement that exits](../bugs/woken-process-ends-replacement.md), and [a second cluster on empty stores](../bugs/new-worker-founds-second-cluster.md).
One of its leads proved to be a third: [a transaction that goes on with its old baton](../bugs/old-baton-revives-transaction.md).

**What held**

| What | How |
|---|---|
| Requests | Batches, scripts and cursors with no key, plain keys and stamps, sent to several workers and the proxy at once. Five kinds of transaction, and 530 long snapshots. 398 stamped keys had expired, none early |
| Calls under load | 4,700 moves, 3,500 sleeps, 600 restores, 1,600 forks, 1,600 exports, 700 migrations, and 2,700 deletions or revocations beside writes |
| Faults | Kills, clean stops, power cuts, pauses of up to 80 s, seven kinds of cut, capped links, failed fsyncs, and full, slow, damaged, emptied and old disks |
| Changes | 44 groups of stores and 71 workers added, 60 workers removed, wiped coordinators, and nodes that swapped addresses |
| The status | 55 times, a failure domain was killed or paused just after `redundant`. The tenants that were asked, up to 100, each took a write within 10.5 s |
| Settings | 2 to 7 workers, one standby, 1 to 2,000 tenants, one of 600 MB, memory from 128 MiB, a retention from 8 s, and S3 on SeaweedFS |

Untried: wrong clocks, added latency, `accept-loss`, `migrate roll-back`, backups, and the Go and JavaScript clients.

## Notes of logs, later groups, long SQL and full links

An independent tester (a model) ran these on real processes. It found [that real disks count as copies](../bugs/returned-disks-count-as-copies.md), and [late refusals on full links](../bugs/full-links-delay-refusals.md).

**What held**

| What | How much |
|---|---|
| Recorded histories under kills, pauses, cuts, damage and an old copy, with moves, the proxy, long SQL, migrations and a group being added | 6 runs, 31,000 acknowledged writes and 16,000 reads. None lost, doubled or stale. Five runs timed their short requests, and only the one on full links had any over 10 s |
| Power cuts of up to three workers, by shutting ext4 down without a flush | 59 in one of those runs. No log was taken for a copy |
| Two workers on old copies: after a start of all nodes, with silent peers, and through three more restarts | The tenant waited each time |
| Two groups upgraded from 0.2.0; a third added under 14 kills; each later store emptied in turn; a start of all nodes; an old copy of the second group, and its real directories back | One run. No false alarm, and no wrong answer |
| SQL that had run for 11 s when its writer was killed, paused, cut off, stopped or moved, through a worker and the proxy | No error in the next 6 s. With a standby gone too, 504 came 8.5 s later |
| Reports of running time, for VACUUM, an index, a sort, a check and many short statements | About two a second |
| A healthy tenant beside 100 requests a second that wait for storage or for a write turn | Its slowest commit took 0.3 s |

**Also seen**

- A repeated key gets the txid of its first answer, so a client sees `Paddock-Txid` go down. That is meant, and the checker was changed to allow it. It then skipped that check for keyed and concurrent transactions.

Not run: a worker's slow uploads, and opens on distant stores.

## Trying eight late fixes

By an independent tester (a model), on the real program. It found [a stale read](../bugs/stale-read-after-busy.md), [foreign workers in the roster](../bugs/foreign-store-adds-workers.md)
and [a tenant that can't sleep](../bugs/undone-write-keeps-tenant-awake.md).

**What held**

| Tried | Count |
|---|---|
| Load with a checker, through kills, pauses, cuts, damage and lost coordinators | 15,643 acknowledged writes, 52 faults |
| Rival creates, imports, forks, undeletes and changes of named tokens, on slow stores and a slow mock bucket, some with faults | 259 rounds; 110 deleted tenants came back whole |
| Random requests of several statements, replayed in SQLite. Only the stale read and the first lead showed | 104,800 statements; 15,082 keyed resends |
| Resends after a failover and after a sleep, with the same answer and txid | 510 each |
| The Go client's far stamp, sent by HTTP, finds a receipt and runs nothing | 210 repeats, 6 unused keys |
| Listed usage never fell, with paused and cut stores and killed workers | 13,473 entries, 32 faults and moves |
| `accept-loss --stores`, with 0 to 400 ms each way to the stores | 4 losses, 4 healthy groups |

The Go client's own retry in 0.2.0's spelling was only read. Nobody checked that the usage run met a checkpoint that landed unanswered.

**Also seen**

- A request that reads an old snapshot, ends that transaction and then sends a stray `COMMIT` or a `BEGIN IMMEDIATE` names the latest txid. A fork at it differs from the only rows shown. Seen, and arguably right.

## Recorded histories, after the tenant's life, the replay and storage were restructured

An independent tester (a model) wrote its own clients and checker, and used only the project's code for starting nodes and cutting links. They found no lost, doubled or stale commit in eight runs of the new code,
with about 130,000 acknowledged writes, 225,000 reads and 120 faults. The machine's 32 cores had a load of 40 to 100. The last of these runs had the code of e015c462.

Each write extends a chain, and overwrites a row whose content each read checks. Porcupine looks for an order of each tenant's writes, reads and restores that agrees with real time.
The checker also holds the record to the promises about refusals, keys, half transactions, txids, leases, other tenants' data and the 10 s. At the end every tenant must go cold by itself.

Each run plants eleven errors in its record, and the checker noticed all. It also caught an unrecorded restore, writes that were sent twice with no key, and workers with their safeguards switched off.
A first run that was to double about three writes passed, perhaps since it drew none, and one with ten times as many failed. Two runs failed the check for going cold, which had overlooked that an abandoned transaction keeps its tenant open for 5 minutes.

**What held**

| What | How |
|---|---|
| Requests | Batches with no key, plain keys and stamps, sent twice at once, after hang-ups, and again after a sleep or a compaction. Transactions that carry on after errors, abandoned cursors, and queries across cold tenants |
| Paths | HTTP and WebSocket, to any worker and through the proxy |
| Settings | Four workers, 22 tenants, sleep after 1 s, checkpoints after 2 s, and a retention of 6 s |
| Calls under load | 5,200 moves, 3,000 sleeps, 290 restores, 160 deletions with undeletes, 520 forks at a txid, and at least 290 compactions. Three tenants had rival operators |
| Faults | Kills of one worker, two, a store, a coordinator, the proxy and all nodes. Clean stops, pauses, whole and one-way cuts, and a worker without storage |
| Upgrades | Two runs rolled each node from 0.5.0, back and forward again, with faults in the mixed fleet, and finished the upgrade |
| The race detector | One run, with no report |
| Backups | A continuous backup and snapshots every 5 s, beside one run. Each gave the last chain of all 22 tenants |
| After a compaction | Forks and restores to an earlier time, a feed's cursor, imports and tenants of a template. An embedded replica went on after a roll-back to 0.5.0 |

`paddock verify` passed once, and failed once with `--follow --add-groups 1 --seed 570261009`. That gave [a late answer on a WebSocket](../bugs/socket-requests-wait-in-turn.md), which 0.5.0 has too, and [a lead](../leads/load.md#seen-once).

A backup that 0.5.0's command takes sets a tenant's copy aside, needlessly, if the tenant was compacted and written since the last one. That costs only room.

Untried: power cuts and failing disks, but for `paddock verify`'s; S3; migrations under this load; and tenants of over 1 MB.

### By reading

The state machine, the record and its replay, storage's options and the checks for old copies were read against 0.5.0's code. That found [one race](../bugs/saved-frontier-lacks-mirrored-head.md).
Each call that may now be stale or incomplete was so before.

| Edited test | Is it as strict? |
|---|---|
| The 35 digests of messages' forms | Yes. The code of 0.5.0 gives each at level 3, once two fields have their new names |
| The simulation's stock client | It is now: only the orderly weather excuses a request that meets a deletion. Reads need that too |
| The tests of old copies | They are now. Three had an empty copy in place of one that is a little behind |
| A call that its caller gave up | It is now. All three calls had been given a deadline, so none showed that it is dropped without one |
| The engine's `moveTo`, the deadlines in the nemesis and in `site.send`, and the rest of the trials and the verifier | Yes |

## Where the features of 0.6.0 meet

By an independent tester (a model). There were three finds: [a prune of 0.5.0 under a legal hold](../bugs/earlier-prune-ignores-legal-hold.md),
[a rotation during a restore](../bugs/rotation-during-restore-skips-forks.md), and [a restored cluster's new tags](../bugs/restored-cluster-tags-a-partial-past.md).

**What held**

- Three runs of 75 s on five workers and six tenants, two on stores and one on a bucket. Go clients without a proxy sent keyed, borrowed and concurrent transactions, with narrow rights and users. Python wrote through the C library and the proxy.
  Meanwhile workers were killed, paused and stalled, and tenants slept, and in two runs moved. The group was encrypted and its key rotated, it was tagged, and backups ran, whole, incremental and continuous. On stores, a group was drained.
  Each place was then restored as a new cluster. Of about 79,000 commits none was lost or applied twice, each had its user, and no tag changed.
- `paddock verify --seed 601 --kms file --drain-groups --follow --proxy --zones`, with kills, pauses, stalls and faults in loans: 98,355 operations and 78 faults.
- A borrowed transaction and a feed across `tenant key set`, and then a failover. No plain text was left.
- Tags, a fork and a restore of plain history, made after the conversion. No store had plain text once the retention had passed.
- A denied key closed the tenant within 15 s, with its feed and the names of its plain past.
- The proxy and the commands of 0.5.0 against level 4, with names of the past and narrow tokens. No token read more than it may.

Only read, with no find: late `BEGIN`s, parking, the JavaScript client's resends, lists of leases, and the stores' logs of changes. Not tried: a roll from 0.5.0 and back under this load, power cuts, and several machines.

## Beside a loan, and paddock-fetch's resends

By another independent tester (a model), on real processes of one machine. The leads of the trial above gave three finds: [a shred in a restored cluster](../bugs/shred-destroys-tags-left-in-a-backup.md),
[a deletion during a backup](../bugs/snapshot-misses-a-late-deletions-tags.md), and [a plain copy of a tenant with its own key](../bugs/restored-copy-lacks-a-later-master-key.md). Loans gave none. The scripts were not kept.

**What held**

- One caller ran lent transactions back to back, and each of these began while one was lent, six times: a revocation of the tenant's tokens or of a subject's, a shred, a deletion, a lower limit, a move, a sleep, a tag, a restore and a migration.
  So did the end of a signing key and of a named token, three times or more, and a key that Vault denied, once. In over 1,100 loans no transaction was partial, lost or applied twice, and none got an answer that a finished call forbade.
- `upgrade finish` from level 4 to a posed level 5 during a loan, and from 3 to 4 between offers. Nothing is lent at level 3.
- Both revocations, a limit, a deletion, a shred, a sleep and a restore, once each while the borrower was paused. It answered nothing afterwards.
- `paddock-fetch` with no proxy for 130 s, on shared connections with and without a proxy's token, and on plain `fetch`. It was made to take the first standby for near. There were 29 kills and 29 pauses, at random or at a loan's steps.
  Of 47,134 transactions and 78,608 one-request writes that succeeded, each applied once, with the numbers that it had been given. It resent 52 lent `COMMIT`s and 163 writes. None of 180 failed transactions left a row, and no read was stale.
- With the program of 0.5.0: its prune refuses a place of level 4. A tenant whose trigger calls its own `sha256` still refuses to run Django's after `backup restore`, on 0.5.0's workers and at either level.

The proof before a wake's write on S3 was only read.
