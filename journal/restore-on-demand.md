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

The status and `node remove` look only for open leases, so they list the cluster's own heads, and work while the place is away.

## The races

The rules are [B1 to B6](../docs/internals/protocol.md#restoring-a-cluster). I worked them out on paper, and wrote the simulation along with the code, before any cluster ran it. It runs the real `Restorer`, creation and deletion on a simulated clock,
with workers that hear of the record late or are killed, two copiers for one share, calls that fail after their effect, and heads that only one store has.

The simulation found one mistake: the final count could lack a share whose "done" only one store had. The worker that ends the copying now settles those.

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
