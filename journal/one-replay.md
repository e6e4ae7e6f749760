# One record, and one replay

## The problem

A review of the design (by a model) found that the stored forms had no owner. The log's record was private to package `tenant`, which built it in four places, and backups imported all of that package to read one.
The writer and a restore each replayed a log and wrote a checkpoint in their own way, and two bugs had come of the difference: [a misdated history](bugs/folded-checkpoint-misdates-history.md), and [a live file that expired](bugs/expiry-deletes-restored-tenants-live-file.md).
Forks, feeds and backups each searched the checkpoints and read their spans. Keys for each tenant, tags, and standbys that apply their log would each have had to change all of those.

## What there is now

| Package | Has | Used by |
|---|---|---|
| `worker/record` | One encoder and one decoder, with the compression | The writer, feeds and backups |
| `worker/replay`, `State` | A head with its log, as pages, receipts and settings, and its next checkpoint | The writer, restores, backups and the janitor |
| `worker/replay`, `History` and `At` | The changes between a head's checkpoints, and the pages at any txid | Forks, exports, restores in place, feeds, replicas and backups |
| `worker/tenant/settings` | The settings' form | All of those, and administration |

`Fold` is now a loop that advances one `State` and checkpoints it. The janitor's [compaction](bugs/cold-tenant-keeps-expired-history.md) needed a checkpoint with receipts and no writer, and would have been the third way to write one.
A backup's audit reads catalogs and spans from any source of blocks. So it has no page cache, no temporary folder, and no context value that told the cache where the files were.
The linter keeps `record`, `replay`, the feeds and the backups from importing `tenant` or `replication`.

No form has changed. A record's form now follows from its parts, and not from its caller, so two rare records take another of the forms that every release since 0.4.0 reads.
One with only a receipt is compressed if that shortens it, and a migration that changes no page is written as settings alone.

A record could have held its settings as bytes, which would spare `record` its import of `settings`. But every reader that wants them would then decode them again. The commit's path still seals a change straight into the record's buffer.

## The seams

| Later work | Its place |
|---|---|
| A key for each tenant | A record becomes bytes only in `Encoder.finish`, and is opened only in `Decode`. A `record.Log` belongs to one tenant, and can carry its key. Blocks and pieces go through `pagefile`'s codecs, and each reader of a history gets its blocks from a `pagefile.Blocks`. Backups still decode records, to find their dates, their settings and the files that they name, so those must stay outside what is encrypted |
| Reading as of a tag | `replay.At` opens any checkpoint's link with any log, and takes no lease. A tag is one more way to find that link, beside a txid and a time in `history.Point` |
| Standbys that apply their own log | `State.Advance` replays more of a log into an open state. Such a standby must not checkpoint, and must reopen at an uploaded change if it has readers |

## A periodic backup stays a pass

The review's other idea was to make `paddock backup run` a follower that runs once, since there are two drivers and two kinds of index. That can be tried with no new code: start `--follow`, and stop it at its first snapshot.
These runs were of empty tenants, with the cluster and the place in memory, on a crowded machine. The two took turns, three times each after a first copy.

| With nothing changed | A pass | A follower, once |
|---|---|---|
| 25,000 tenants: time, s | 0.6 | 4.5 to 5.4 |
| Added to the place, kB | 5 | 1,263 |
| 100,000 tenants: time, s | 1.7 to 1.9 | 4.8 to 5.5 |
| Added to the place, kB | 18 | 5,116 |
| Peak memory, MB | 255 to 271 | 232 to 246 |

The first copy of 100,000 took a pass 41 s and a follower 25, in one run each. Most of the follower's 5 s is two rounds' waiting, which could be cut. The guess that its table of all names would cost far more memory was wrong at this size.
It was rejected for three other reasons.

- **It removes no mechanism.** A follower copies templates by a pass, and each tip lists them in an index of parts. So the scan and the writer of parts would stay, or a format would change. Their reader stays for every earlier backup. About 200 of the 7,100 lines could go, less what it takes to end a follower, and the simplest backup would then rest on the follower's 1,600.
- **It ends a continuous backup.** A follower claims its share, and the one before it then exits, as the trial showed. A scheduled run that met a follower during an outage would stop that for good. After a pass, the follower only starts again. A follower that is killed before its first tip also stops every prune until the next run, and a killed pass stops nothing.
- **Each run writes the whole index twice,** once to inherit it and once to erase deleted tenants, where a pass writes the parts that changed. That matters for a quiet cluster. It doesn't for a busy one: if 2% of the tenants change, 99% of the parts do.

## The size

The review expected 2,000 lines fewer. This work added about 100, and the compaction 215. The replays were already thin callers of `pages`, so what they repeated was about as long as the new packages' declarations.
The backups' length is in their promises, such as copies that are set aside, lost objects and pruning, and both drivers already share that code.
