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
