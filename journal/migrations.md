# Migrating two million databases

Where the count is kept, and what may change it, has since been [decided anew](levels.md).

## The problem

A release must change every tenant's schema exactly once. 95% of the tenants are cold, and waking them all is the stampede
that the rest of the system avoids. The others are serving, and an index on a 1 MB ledger takes milliseconds of CPU each.

## Where "taken" is recorded

| Option | Trouble |
|---|---|
| A table of tenants in the cluster record or the coordinator | Central state per tenant, and not atomic with the change. |
| In the head | A head is published only at checkpoints, so a failover would run the migration again. Exports and templates lose it. |
| A table in the tenant's database, written in the same log record | **Chosen.** It follows the data through failovers, forks, restores and exports. The head mirrors it, so status wakes nobody. |

Wrapping the script in our own `BEGIN` would make `PRAGMA foreign_keys=off` do nothing, and the usual table rebuild would
then delete child rows. Instead the script's commits gather in a draft, which becomes one record or is dropped.
`TestATableRebuildKeepsChildRows` holds that in place.

## When an open tenant takes it

1. **Before its next request**, like a cold one. The simplest promise, but the clients then set the pace: with every tenant
   active, all 8,000 migrate within a second or two. Not built.
2. **From a queue, at a set rate.** The right rate depends on the script, which nobody knows in advance. Not built.
3. **From a queue, with a share of the CPU.** Chosen. Each job rests in proportion to its work, as the next section says.
   A tenant whose write turn is held by an open transaction is passed after 20 ms, and migrates when its turn comes.

So an open tenant may serve the old schema for some seconds. To give deploy scripts something firm, adding a migration
returns only once every worker has the plan, and the command waits until no open tenant is left.

## How fast

At first a quarter as many jobs as threads ran at once, each resting for a fixed multiple of its work.
`paddock bench migrate`: 8,000 open tenants of 1 MB, 5,000 postings a second, 12 cores of a machine whose other cores and
disk were heavily used. The target is a p99 of 50 ms. Each cell has one figure for each run.

| Migration | Rest | p99 during, ms | p99 before, ms | Time for all, s |
|---|---|---|---|---|
| A column and an index (about 7 ms of CPU each) | as long as the work | 34, 63, 150 | 7, 10, 33 | 17 to 22 |
| The same, with all data in memory | as long | 22, 20, 50 | 6, 5, 6 | 17 to 19 |
| The same, on disk | twice as long | 87, 30, 44 | 10, 32, 20 | 24 to 27 |
| A column only | as long | 33, 108, 21 | 10, 63, 8 | 1.0 to 1.2 |
| A column only | twice as long | 33, 44 | 18, 158 | 2.2 |

The noise is as large as the effect, so we took the longer rest out of caution. The index puts about 70 KB
for each tenant into the log that all commits share, and the runs in memory suggest that the disk counts as much as the CPU.

That pace later gave 13 s, and then 46 s once the three workers of one machine divided its cores. Each had believed that it had 12
threads, so nine jobs had run, on a quarter of the machine. Now three did. A profile showed no waste to remove: it is flat after
SQLite's own work. So we tried a true quarter, and then one that backs off. The signal is the migration's own commit, which
needs the same cores, disks and standbys as any client's. If it isn't committed within 4 ms, the job rests three times as long as it worked.

Runs took turns within each setup, on a machine whose other cores and disk were heavily used.

| Setup | Pace | p99 during, ms | p99 before, ms | Time for all, s |
|---|---|---|---|---|
| 8 cores, 8,000 tenants, 5,000 a second; runs after the third in memory | Rest twice the work | 24, 14, 29, 14 | 8, 9, 14, 5 | 61, 55, 60, 57 |
| | Always a quarter | **133**, 20, 11, 12, **61** | 22, 5, 4, 3, 5 | 44, 24, 20, 23, 36 |
| The same on disk, later | Rest twice the work | 8, 17, 16 | 4, 9, 8 | 41, 60, 61 |
| | A quarter that backs off: **chosen** | 17, 22, 21 | 11, 9, 10 | 27, 39, 35 |
| Short of CPU: 4 cores, 4 threads a process, 2,000 tenants, 2,500 a second, in memory | Rest twice the work | 11, 10, 8 | 4, 3, 2 | 14, 15, 12 |
| | Always a quarter | 30, 29, 32 | 2, 4, 3 | 4, 7, 7 |
| | A quarter that backs off | 15, 20, 15 | 2, 5, 2 | 6, 9, 6 |

Speed isn't free: the chosen pace adds 4 to 10 ms to the p99. Where every commit takes over 4 ms, as on slow disks, it always
backs off, and is up to a quarter slower than the old one.

## Which workers must confirm

Adding a migration names the workers that didn't confirm it. They first came from the answering worker's view, which is only a
hint. Two tests on real processes then got a wrong answer. A worker that joined while the answering one was cut off from the
coordinators wasn't named. And a worker that restarted while storage was slow went by the copy of the record on its disk, which
was older than what it had confirmed, and served the old schema.

| Option | Trouble |
|---|---|
| Say "not sure" unless the view is live | A view counts as live for some seconds after a cut. |
| Read the members from etcd after the change | No deploy could be sure while the coordinators are down, or after they have lost their data. |
| Read the record at every cold open | One more read for each open, and it does nothing for tenants that are open already. |
| List the workers in the cluster record | Hundreds that start together would fight over one head, and each success makes all the others read it. |
| A head for each worker | **Chosen.** A worker writes its head, then reads the record, and only then runs SQL. A change writes the record, then lists the heads. One of the two sees the other. |

The price is that a worker which starts while the first group of stores is down runs no SQL, even for tenants of other groups.

## How migrations damaged books, and the three roots

Using the first release as an operator would showed four ways to run `amount * 100` twice or to undo a migration, all with exit 0.

**1. The only memory was a table that the tenant can write.** Dropping it, as `prisma db push` does, replayed everything.

| Option | Trouble |
|---|---|
| Refuse writes to the table in SQLite's authorizer | The push then fails half-way, every time. A dump must still be able to create the table, and a tenant must be able to mend a spoilt one. It does nothing for tables that were dropped already. |
| Ignore the `DROP` | It lies, and SQLite can't ignore a `DELETE`. |
| Keep the level in the reserved bytes of SQLite's header | `VACUUM` doesn't carry them over. |
| Trust the level that the head mirrors | A head is published only at checkpoints. Migrate, drop, crash, and it is a level behind. |
| Log the level in a settings record, right after the migration's and in the same write turn | **Chosen.** The list may raise it, never lowers it, and is rebuilt from it. One more small record for each migration. |

That exposed a race. A checkpoint read the settings and then the pages, and trimmed the log between them. Revocations avoid
that with the checkpoint's lock, which can't be taken inside the write turn: going to sleep takes the two in the other order.
So a checkpoint now goes round again if the settings changed while it ran.

**2. "Behind" always meant "due".** A restore, a fork of the past, an unknown import and a skip all leave a tenant behind,
and none of them is a request to migrate. They now set a hold: a reason, and the level at which it ends by itself. The level
makes it safe to log the hold *before* the restore's record. If the restore then fails, or undoes no migration, the list
still has that level and the hold vanishes, so no new kind of record was needed. We considered a row in the list, which
would be atomic for free, but then a restore wouldn't give exactly the earlier content.

For an import with no list we weighed four defaults. Running everything is the damage itself. Refusing the upload breaks every
importing program, and wastes gigabytes. A silent hold lets the application write cents into a column of dollars, which the
release then multiplies. So it is held, answers reads, and refuses writes with the remedy.

The commonest way in has no import flag to help it: a fleet that goose or Prisma has migrated, and then `add` with the same
folder. So each tool's own table counts too. A bare number could be an unrelated file's, and skipping that silently would be as bad,
so a number counts only with the tool's mark in the file or its name.

**3. A file was taken for a script.** It may hold its own undoing, come in a shell's order, or be one long comment to SQLite,
which ends comments only at LF. One reader now serves the command and the API. We first meant to strip `.up` from names, but
every fleet that had added `1_x.up.sql` would then have taken it again as `1_x`. A renamed file is the same danger, so the same
row-changing SQL is refused under a second name.

## What nearly went wrong

- A tenant can drop or redefine the table. If that were an error on opening, the tenant could never send the SQL to mend it.
  It counts as a failed migration, and the tenant serves.
- The first version checked every new tenure against its database. After a failover, that would have opened 8,000 tenants
  that nobody had asked for. A tenant with no request now goes by its head.

## What a sceptical reading found

Each has a test that failed first, except the last.

| What happened | Cause | Now |
|---|---|---|
| A dry run through a worker that couldn't hear took 12 s. On one machine it took 14.0 s behind an open transaction, and 17.9 s behind a large write | It waited for the write turn with no deadline, and then 9 s more for a standby's word. We first blamed reads from storage, but with only those it took 9.0 s | Its waits share one deadline, as SQL's do: 9.0 and 9.2 s |
| A migration ran twice, after a later one deleted its row. With a trigger that deleted the row, the tenant migrated for ever | Nobody looked at the table after a step | A step fails unless it leaves itself and all before it listed |
| A tenant took a migration after it was paused or amended | It had read the plan before it waited for an open transaction | It reads the plan in its turn |
| `add` succeeded with tenants still to go, and no worker named | A worker missed the poll that ended the waiting, and answered the one that was printed | The printed status is the one that ends the waiting |
| `add` succeeded for a migration behind a paused one | Nothing was waiting | It fails, and the answer has `held_by` |
| A tenant that slept just after a restore counted as migrated, and no sweep woke it | Its head kept the level | A restore clears the level |
| A fork's head could be a level ahead, and a sweep could end with tenants left out | The level was read after the snapshot. A sweeper that lost its role and got it back went on | The level is read first. Such a pass starts again |

## Some tenants first, and back

An `UPDATE` that is valid SQL and wrong bookkeeping reached every open tenant within seconds, and undoing it meant finding
each tenant's commit by hand.

- **Who takes it** is a list and a share by hash of the name, kept with the step. A tenant outside it sees a plan that ends
  before that step, so no other code knows of audiences. Keeping the choice in each tenant's settings would have needed a
  write to every cold tenant to widen it.
- **Where to go back to.** We weighed searching each tenant's history by the time in its list, and recording the txid. Times come
  from different writers' clocks, and a restore to the wrong commit ruins books, so the txids of the last eight steps are in the
  tenant's progress, and so in its head. Where one isn't known, the rollback names the tenant and doesn't guess.
- **The rollback is the client's loop** over the existing pause, list and restore calls. Each can be repeated, so a rollback that is
  cut off is simply run again, and the cluster needs no new state.
- **A wrong guess:** that txids after the migration count the tenant's commits. A fork's receipt takes one too, so the figure is an upper bound.
