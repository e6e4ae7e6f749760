# Upgrades

## The problem

Every release up to 0.3.0 needed all workers stopped, and had no way back. On a fleet of 18 workers that was 15 s and 3,499 errors. Peers had to match exactly, and a new
release wrote its new formats from its first start.

## One level, for formats, messages and SQL alike

A cluster has a level, a release has a range of one or two, and all code asks `level.Has`. A release reads every form that it knows, and writes the level's.

| How messages could grow | |
|---|---|
| Each connection agrees on the newest version that both ends know | Messages are encoded, and queued, before the dial has ended, so the version would belong to a process that may have been rolled back since. Log records also pass through messages to a disk, so they need the cluster's level anyway |
| Tagged fields, which an old reader skips | Costs bytes and time in every commit. And an old standby that skips a field of the protocol is wrong without a word |
| **Messages follow the level, as stored formats do** | Chosen. The sender appends a field or raises a version only under `level.Has`, and the reader takes both. No codec had to change, old readers stay strict, and the cost is one atomic load |

Only what is read before a level is agreed must bear unknown bytes: the greeting ignores its tail. The cluster record and nodes' announcements are JSON, and the record keeps the top-level fields that it doesn't know.
Proxies and clients are outside the cluster, and speak HTTP and `mux`. A worker now takes a list in `Upgrade:`, and a client with no version in common already falls back to HTTP.

### The level travels ahead of the data

The first plan had nodes learn the level from the record. But stores and coordinators don't read it, and workers learn of it up to 10 s apart. A worker that is behind could read settings
of the new level, and write them back without the new field. So the transport puts a frame with the level in front of the first frame after a rise, on each connection, and the receiver saves it
before it reads on. That is one load and one comparison for each frame. A bucket tells nobody anything, so a reader that meets a new format also calls `level.Saw`.

If the file can't be saved within a second, the node goes on, and keeps trying. The greeting, the record and each format's own version then still stop an old release.

### The race with `upgrade finish`

A node may answer that it can take the level, and be rolled back before the record changes.

| Option | |
|---|---|
| Two phases: each node first promises, on its disk, not to go back | An interrupted `finish` leaves promises with no level. To withdraw them a store would have to read the record, which needs the stores. So "any node can go back until then" would be false just when things go wrong |
| A worker writes its range in its enrolment and then reads the record, and `finish` does the reverse | Leaves out stores, coordinators, and workers that start from their caches while storage is down. Those need the next rule anyway |
| **The late node loses** | Chosen. It has nothing of the new level, since a node saves the level before it uses it. It can't receive anything of it either, since the level arrives first, and ends it. So it is one failed node, as if it had started a second later |

What is left: on a bucket, such a node that is also cut off from every other may serve for up to 10 s, until it polls the record. It refuses new formats by their versions, but has the old SQL behaviour.
So a change of SQL that leaves a trace in the data must come with a stored mark.

`finish` wants an answer from every enrolled worker, every store of the map and every configured coordinator. A record of releases would let it pass nodes that are down, but would say only what they last ran.

A node that starts with storage and the coordinators down goes by its file. With no file it has no data either, and waits for a peer as it did before. The file and the record carry the name of the release that brought the level, since an old program can't know it.

### Backups

The program that makes a backup [is held to the level too](bugs/backup-ignored-the-level.md).

A snapshot's record is read after its tenants, so its level covers them all. A restore never changes the new cluster's level: lowering it would strand nodes that had seen it, and raising it would skip `finish`'s check.
It refuses a snapshot of a higher one.

A record with no level is from 0.3.0 or earlier, and counts as the first. Once a release drops the first level, such directories, and the archives in `e2e/testdata/released`, must pass through an earlier release or a backup,
unless that release lets a stopped cluster take its oldest level. [`paddock upgrade offline`](offline-upgrade.md) does that.

## `node can-stop`

`paddock status` speaks of any one node, and shares its survey between callers, so its answer may be from before the last stop. `can-stop` asks afresh. It asks each coordinator itself, since the view shows one that has just restarted as it was,
and it takes a worker's own word that it is stopping. It says no while any other worker is down, although no tenant need wait then: otherwise a release that fails to start would be rolled over the whole fleet.
It says yes for a node that is down for everyone, or a crashed node could never be rolled back.

## The full stop

The fleet's report blamed 12 of the 15 s on handovers that nobody could take. That was a wrong guess. With 6 workers, 600 open tenants and 3,500 requests a second, every worker had put its tenants to sleep after 2 to 3 s.
The other 9 s were requests, which each worker's router held for a writer that could never come, while the server waited for them.

| Change | Until the last worker had ended | Failed requests |
|---|---|---|
| Before | 12.4 s | 14,380 |
| A stopping worker holds a request only while one of the tenant's homes is within reach | 1.6 s | 4, all open transactions |

Both are single runs on a busy machine, and the workers were started again at once. When whole hosts stop together, the quicker ones end their stores, and the slower workers then waited out all 25 s of their handover.
They now end as soon as no other worker takes tenants and over a third of the stores are out of reach. Their logs keep the rest. To skip the sleep in every full stop would save another second, but a clean stop would no longer leave everything in storage.

## The proof

With the tag `faults`, `PADDOCK_POSE_AS=1` makes a node the next release, and `2` the one after it. At their level, log records, manifests, replication's messages and stores' replies begin with a mark that other nodes can't read.
`TestAFleetOfTwoReleasesRollsBackAndForwardUnderFaults` runs the verifier through a half roll, faults, a roll-back, a whole roll, `finish`, and a zone of the release after that.

As a check of the trial itself, a build that wrote the mark before the level had risen failed it within 4 s.

## Rolls under load

Six workers, three stores and three coordinators ran in three zones on one machine, under `paddock bench app mix@300` through its three proxies: 3,500 requests a second, on 600 tenants of up to 20 MB.
A script restarted each zone or node as the next release as soon as `can-stop` allowed, and then ran `upgrade finish`. Other work kept the machine's 26 cores at a load of 60 to 95, so the waits are upper bounds. Every audit of the books passed.

| Roll | Longest wait of a read | Of a commit | Of a whole ORM transaction | Failed |
|---|---|---|---|---|
| None | 92 ms | 92 ms | 153 ms | 0 |
| By zone, on 2,000 tenants | 284 ms | 538 ms | 869 ms | 0 |
| By node, on 2,000 tenants | 176 ms | 200 ms | 320 ms | 0 |
| By zone: two forward, back, and all forward | 114 ms | 130 ms | 223 ms | 0 |
| The same again | 355 ms | 782 ms | 818 ms | 0 |
| And again | 531 ms | 980 ms | 1,191 ms | 0 |
| By node: half forward, back, and all forward | 165 ms | 270 ms | 323 ms | 0 |
| By node, with a worker killed | 109 ms | 162 ms | 260 ms | 0 |
| By zone, with a worker killed | 72 ms | 108 ms | 150 ms | 1 |

The only request that a worker logged as taking over a second came 14 s before the first node stopped, and had spent 742 ms running SQL on the starved machine. The one failure was a transaction that ended with `STREAM_EXPIRED`, as those open on a killed worker do.
In some runs the load ended up to 12 s before the roll did. Two earlier rolls, made at the same time as each other and a run of CI, had no error, but a p99.9 of 1.8 s for transactions. They weren't traced, and had no control.
The proxies were not restarted, and no roll was measured on a bucket. [A later test](#an-independent-test) did both.

A zone took 1 to 2 s. Sometimes `can-stop` then waited 5 s or more for the restarted coordinator to vote again, or for standbys to be replaced.

## An independent test

An independent tester (a model) tried these on running clusters.

| Tried | Result |
|---|---|
| The changelog's steps, from 0.3.0 with a migration, data and a backup | All held, and the cluster was well 2.7 s after its start. The stop took 28 s with all nodes at once, and 0.8 s with the workers first, so the guide now says so |
| A kill of the worker that ran `finish`, and a roll-back of another, 60 to 260 ms after the command began: three times on stores, and twice on a bucket | The late node exited, a second `finish` succeeded, and no row was lost. Only one of the kills came before the answer |
| `finish` with a worker paused, and then removed | It named the worker, and then succeeded |
| Directories that refused writes as the level rose | `finish` succeeded, but [the level was never saved](bugs/level-unsaved-after-a-disk-error.md). A disk that hangs wasn't tried |
| `can-stop` with two groups of stores, killed and paused stores, and a paused coordinator | Right each time. A lost store halts only its own group's roll, which the guide had overstated |
| `can-stop` under five partitions | It [missed cuts between the nodes that would stay](bugs/can-stop-missed-cuts-between-those-who-stay.md) |
| Five restarts of a proxy, under one client that wrote without a pause | Connections were refused for 120 to 180 ms each time. No row was lost or doubled, and a transaction that was open across another restart committed. The guide now says so |

Reading found that [a stopping worker could give up too soon](bugs/stopping-worker-gave-up-with-workers-left.md). It never says "not applied" wrongly, since it ends with the same verdict as a request that runs out of time.
The 10 s that a cut-off, rolled-back worker may serve on a bucket were left: no two levels differ in their SQL yet, and the rule of a stored mark covers the first that do.
The changed tests in `base/peer` and `cluster/edition_test.go` are as strict as before. They only give a transport its tracker, or a range of levels in place of an edition.

The rolls were then repeated with those fixes, on the same 600 tenants and load, while other work kept the machine at a load of 33 to 60. Each went half forward, back, and all forward, and every audit passed.

| Roll | Longest wait of a read | Of a commit | Of a whole ORM transaction | Failed |
|---|---|---|---|---|
| By zone | 61 ms | 56 ms | 93 ms | 0 |
| By node, with the load ending 2 s before `finish` did | 78 ms | 155 ms | 240 ms | 0 |
| By zone, on a bucket (SeaweedFS on the same machine) | 281 ms | 306 ms | 461 ms | 0 |

An earlier run of each had no error either, but its longest waits weren't recorded. Their p99.9 for transactions was 713, 92 and 328 ms, against 81 ms with no roll. No worker logged a slow request in any run.
A roll by zone with a killed worker again had one `STREAM_EXPIRED`, which is what a transaction that is open on that worker gets. The earlier waits of over a second didn't recur, and remain untraced.

## A second test, before the base was named

The release had since gained the event loop, WebSockets, confirmations at the proxy, disk proofs, feeds, replicas and the continuous backup. An independent tester (a model) checked that each can grow under a level.

| Part | How it grows |
|---|---|
| The new messages and stored forms | Those of feeds, outboxes, layers, restores and heads each begin with a version, and a reader refuses a later one. A disk's witness has its version in its file's name |
| The cluster record | An old node keeps unknown fields only at the top level. A new field in a plan of migrations, the keys, `backup` or `restore` must wait for a level |
| A store's directory | It has format 3 at the first level, and Pebble's format is pinned. The conversion at start-up is only for 0.3.0, and `CONTRIBUTING.md` now says that the next must wait for a level |
| The proxy | Its questions are part of `paddock-mux/1`, which a later worker must go on offering |
| A backup | It [couldn't](bugs/backup-ignored-the-level.md), and now can |

The rolls are now one command, `paddock bench app --upgrade-to`. Each goes half-way, back, all the way and through `finish`, with the proxies reloaded, beside a continuous backup and a feed. There were six workers, and each row is one run.

| Roll | Cores | Requests a second | Longest read | Commit | ORM transaction | Failed |
|---|---|---|---|---|---|---|
| By zone | 8 quiet | 3,463 | 97 ms | 141 ms | 177 ms | 0 |
| By node, with a worker killed | 8 quiet | 3,459 | 111 ms | 108 ms | 213 ms | 1 |
| By zone, from `@libsql/client` on WebSockets, flat out | 8 quiet | 16,047 | | | 195 ms | 0 |
| The same, past the minute at which clients change sockets | 8 quiet | 17,558 | | | 150 ms | 0 |
| The same | Overloaded | 3,199 | | | 982 ms | 0 |
| By node, with a worker killed, from the packaged program | Overloaded | 1,153 | 181 ms | 203 ms | 458 ms | 0 |
| By zone, with concurrent transactions, flat out | Overloaded | 3,882 | 300 ms | 176 ms | 566 ms | 0 |
| By zone, with a worker killed | Overloaded | 1,149 | 155 ms | 115 ms | 227 ms | 0 |
| By zone, with commits on three disks | Overloaded | 1,148 | 88 ms | 159 ms | 216 ms | 0 |

Every audit passed. The one failure was `STREAM_EXPIRED`, which a transaction gets that is open on a killed worker. The loads on WebSockets are closed loops, since the generator has no open one for them.
Twice in a roll, a listing of the backup's ran into its limit of 5 s, probably because restarted stores don't remember which heads have changed. The backup caught up, and `backup check` found it sound.

**The full stop from 0.3.0** kept open, cold, forked and deleted tenants, a token and the audit log. The old backup restored whole, also after a continuous one had gone on in its place.
The changelog didn't say which program takes the last backup. The new one fails at its last call to 0.3.0, and that release couldn't read its snapshot, so the step now names the old one.

**The proxy's wind-down** met up to six stock clients on one tenant, through about 50 restarts: plain, with TLS, behind nginx with a prefix, with answers of 600 KB, and with transactions that pause for 150 ms.
The rows always matched the calls that had succeeded, so no redirect lost a token or repeated a write. Its target is always a fixed word, relative to the request's own URL.
It found that [the `libsql` package failed](bugs/proxy-restart-redirects-rust-client.md), and that [a worker's own stop stranded transactions](bugs/stopping-worker-strands-transaction.md).

On the overloaded machine a restart's longest call was mostly 0.4 to 1.3 s. With large answers it was 0.9 s, against 0.5 s with no restart, and 2.8 s in a busier run.
With 256 callers flat out on one tenant it was 3.0 s, and four restarts failed 20 calls of the 64 callers on one WebSocket. Those were not run. So at peak, reload a proxy rather than restart it.

## The base

Base: 90a48ba4d430123e0b67e1c01ecbd358c605dde0

That commit is release 0.6.0, whose newest level is 4. Every later one must roll from it, and back, until the next release. The rolls above began at b26b9e85, which ran only at level 1, and went to a posed level.

### What level 2 changes

We wanted a change that users gain from, in both a stored format and a message. Traffic between zones is usually paid for by the byte, so we looked at what replication sends.

**Messages.** Each had all its fields, about 50 bytes, though a confirmation needs a quarter of that. At level 2, a varint says which groups of fields follow. Level 1 is the same code with every group present.

**Log records.** These are the last 400 of one worker's log, from the first seconds of `bench app`, when many pages split. The times are from a busy machine.

| | Bytes a record | µs a record |
|---|---|---|
| As they were | 858 | |
| **S2** | 763 | 0.9 |
| S2, only from 1 KiB | 803 | 0.5 |
| S2's "better" mode | 783 | 1.8 |
| Zstandard, fastest | 751 | 14 |

More phrases for receipts were the first idea, but a posting's answer has only 76 bytes left. To compress the change in place of the record would have put S2's output into checkpoints, which then use Zstandard on it.
Checkpoints, a feed's batches and a backup's folds still count a record's full length, since that is what a replay costs. Records over 64 KiB stay as they are, so that none holds up the loop.

The gain was measured on three workers under `mix@300`, from their counters over 14 s, with both builds running at once on a busy machine.

| Bytes for each commit and its seven reads, in three runs | Level 1 | Level 2 |
|---|---|---|
| The record | 657, 656, 652 | 610, 610, 619 |
| All that workers send to other nodes | 3,057, 3,153, 3,603 | 2,122, 2,163, 2,392 |

So that traffic fell by nearly a third. A record is sent twice, so compression saves about 85 of those bytes, and the shorter messages the other 850 or more. The generator's keys are random, and rows of text or JSON should gain more.

It saves no CPU. Flat out on eight idle cores, for 6 s a run, the base made 3,125, 3,293 and 3,322 commits a second of the mix, and 36e44cc5 made 3,217, 3,200 and 3,164.
With postings alone those were 32,636, 33,177 and 35,636, against 33,508, 33,175 and 33,073. The mix's median is 3% lower, which is within the base's range, and a few other commits lie between the two.

It also cost some coverage at first. The verifier's rows of several pages repeated eight bytes, so their records became short. They are now noise that SQL computes from the mark, with the same sizes and frequency.
`randomblob` wouldn't do, since each read recomputes the row. Short rows still repeat, so logs have both forms.

One rule didn't fit: that the reader of a new format calls `level.Saw`. The same reader takes a backup's records, which prove nothing about the cluster that reads them. So only a tenant's own log counts.

### The real rolls

These went from the base to 36e44cc5, which added level 2: half-way, back, all the way and through `finish`. There were six workers, 300 tenants and 3,460 requests a second.
Two clusters rolled at once on 12 cores of their own, with a disk that other work kept busy. Every audit passed.

| Roll | Longest read | Commit | Whole ORM transaction | Failed |
|---|---|---|---|---|
| By zone | 277 ms | 226 ms | 389 ms | 0 |
| Again | 228 ms | 288 ms | 482 ms | 0 |
| And again | 222 ms | 209 ms | 548 ms | 0 |
| By node, with a worker killed | 208 ms | 146 ms | 197 ms | 0 |
| Again | 155 ms | 161 ms | 325 ms | 0 |
| And again | 144 ms | 188 ms | 403 ms | 0 |
| By zone, with a group of six stores | 234 ms | 444 ms | 934 ms | 0 |
| By zone, on a bucket (SeaweedFS on the same cores) | 762 ms | 928 ms | 1,568 ms | 0 |

So on the bucket a transaction took over a second in all, and we didn't trace it. For the last two rows, `--binary` was a script that adds `--group-size` or `--storage` to `paddock dev`.

Three rehearsals from a slightly earlier commit ran on shared cores, at a load of 150 to 240: on three stores, on six and on a bucket, each by zone with a worker killed. Their audits passed, but their longest
transactions took 4.6, 1.5 and 3.2 s, and each had one `STREAM_EXPIRED`. Two of those named a move as the cause, and not the kill, so on starved cores a roll can still end a transaction.

After `finish`, the base's program exited as a worker, a store and a coordinator, and named release 0.4. A snapshot of the base's cluster restored into a new one of level 2, and so did a continuous backup with records of both levels.
Every earlier release's archive now opens at level 1, and goes through `finish`.

At the release, six workers rolled by zone from the base to c8e8626c three times on an idle machine, with 600 tenants and 3,460 requests a second. Each roll finished at level 2, no request failed, and all books were correct.
The longest waits were 107, 81 and 182 ms. The host held the cores back for 9, 3 and 2 core-seconds.

### The guard in CI

No test needs the repository's history, and an archive of the source has none, so CI doesn't build the base. `TestTheOldestLevelKeepsItsForms` has a digest of each of 35 encodings instead, over values whose every field is filled in by reflection. The base's own code gives the same digests.
`TestRecordsAreCompressedOnlyOnceTheUpgradeIsFinished` rolls from nodes that pose as the base, or with `-earlier` from the real one. Neither sees a change in JSON or in a field's meaning, so `CONTRIBUTING.md` has the commands for a real roll.

### An independent test of level 2

An independent tester (a model) found no bug in it.

`TestEveryReaderGetsTheRowsWrittenWhileTheLevelRose` passed from the real base and from a posed one. Four clients write repetitive rows of up to 72 KB, through a killed writer, a crash back to the base, `finish`, and more kills.
A feed, both embedded replicas and a restored continuous backup then have every row. The trial of two releases also passed once with its levels lowered by one, so that the verifier saw the real rise under faults. 400,000 fuzzed records broke nothing.

The rest was only read. Hashes cover a record as it is held, and no reader encodes one again. Each expansion has a buffer of its own. The limits that count compressed bytes guard only memory and disk that hold those bytes.
A backup reads the cluster's level after its records, so it never understates it. The tests of erasure in `e2e` search stores and exports, which have no log records, and the log's own test writes beneath the compression.

The changed tests are as strict as before. In `e2e/upgrade_test.go` and `trials/upgrade_test.go` only the levels' numbers rose, and `e2e/released_test.go` gained a `finish`.

A developer (a model) who didn't write it read the verifier's new filler. Its sizes and frequency are as before, and each body is still checked against its mark.

The roll by zone from the base to 8ac109cf was run three more times, with 600 tenants and 3,450 requests a second. No request failed, and the longest whole transaction took 203 to 247 ms.
