# Serving before everything is copied

## The problem

`restore-cluster` pushed every file through one process, at about 1,100 tenants a second or 300 MB/s, and nobody could be served until it had finished. A review of Paddock as a fleet put that at
2.4 hours for two million tenants of 1 MB, and at over a day with their history. Meanwhile an uncopied tenant was absent: a creation could take its name, and `query --all` and sweeps each had a special case that refused to run.

## Where "absent" is decided

About 60 places in the worker read heads or files, and all go through one value of `storage.Storage`. So the backup stands behind that value, in `restore.Restorer`, and no caller knows of it.
The two special cases went, with the three calls that the old command used and its reservations.

| Option | |
|---|---|
| Publish every head first, and serve after that | No wrapper for heads, but the wait grows with the tenants: hours at 20 million |
| Copy a tenant whole when it is first asked for | The simplest rules. But the wait is the tenant's size and history, and the first minutes would copy all the busiest tenants at once |
| **Adopt the head when it is asked for, and read files from the place until they are copied** | Chosen. The wait depends on neither the tenant's size nor the number of tenants |
| Write nothing on demand, and only show the backup's head under a fixed lease | My first design. It saves two writes. But a continuous backup's last records must become a checkpoint, whose files need a lease that only one worker holds |

Only the chosen one was built. Listings show the backup's head as it is for a tenant with no later records, and adopt the others, 64 to a page. At first a listing was to show a made-up head with the newest txid.
But `query --all` reads pages from the heads that it lists, and would have answered from the older checkpoint.

The status and `node remove` ask storage only for its open leases, so they work while the place is away.

One kind of listing may leave out the heads that haven't changed lately. The wrapper first took those for absent, and would have shown a follower the backup's old head for them, even for a purged tenant.
I found that by reading. Such a listing now has the backup only just after the restore began, and is then a whole one. **Any new way to list less needs the same care.**

## The races

The rules are [B1 to B6](../docs/internals/protocol.md#restoring-a-cluster). I worked them out on paper, and wrote the simulation along with the code, before any cluster ran it. It runs the real `Restorer`, creation and deletion on a simulated clock,
with workers that hear of the record late or are killed, two copiers for one share, calls that fail after their effect, and heads that only one store has.

Each of these weakenings, made one at a time, breaks a promise. Goroutines aren't scheduled by the seed, so the numbers only show how rare each race is.

| Weakening | Shows as | At seed |
|---|---|---|
| A creation only reads the record, and doesn't mark it (B1) | A new tenant under one of the backup's names | 10 |
| A worker trusts a blank record (B2) | A listing lacks tenants | 0 |
| It goes by the record from after the call (B2) | The same, as the copying ends | 863 |
| A claim that misses a lone head succeeds (B2) | The tenant is absent | 23 |
| Adoption ignores what its claim found (B3) | An acknowledged commit is lost | 55 |
| A listing shows a head without its later records (B3) | An old txid | 0 |
| A deleted tenant's files aren't copied (B4) | It can't be brought back | 69 |
| A head that was only read counts as settled (B6) | A purge fails | 5 |

2,000 seeds didn't notice B5's absence, since the simulated storage fences files more strictly than S3. So B5 and the rarest race have tests of their own, in `late_test.go`.

The simulation found one mistake: the final count could lack a share whose "done" only one store had. The worker that ends the copying now settles those.

The trial on real processes found a crash that the simulation couldn't. Long SQL runs on a locked thread, and looking a name up used `iter.Pull`, which Go forbids there. One query that read an uncopied file ended all four workers in turn.
At first the trial hid that, because its small cluster was copied before anyone asked. It now withholds some tenants' files until the faults are over.

## What it costs

Workers must be able to read the place, where before only the command had to. `--lend-keys` covers a bucket. A directory has to be mounted on each. Relaying reads through the command would have kept the old way open,
but every tenant would then depend on an operator's terminal.

A cluster's first creation writes the cluster record once (B1). Outside a restore, the wrapper costs each call to storage one atomic load.

## Many tenants to an earlier time

The command makes the existing call for each tenant, 64 at a time. The danger is a second run, which would undo what tenants have committed since the first. A log alone can't prevent that, since a kill may come between a restore and its line.
So the call now takes an idempotency key, which the log's first line holds. A job in the cluster would need no log, but would be a second sweeper.

## Left open

- If a tenant's history expires on S3 while its files are being copied, and it is open just then but never writes again, those files stay until its next write.
- A damaged part of the index can't be given up with `--without`, since nobody knows which names it had.
