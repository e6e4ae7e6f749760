# Leads in a worker's log, temporary files and stop

From an independent tester (a model). None was tried.

- The read-back of adopted records with thousands of tenants and a cold page cache: 32 readers serve them all.
- A start writes the last write again. On a full copy-on-write file system that may keep the worker down.
- A writer with no standby now reads a head from storage for each statement of a transaction, and for each 128 KiB of a cursor. On S3 that may hold a cursor to a few MB a second.
- An `audit` file of a later format is removed after one error in the log, as a damaged one is.

From a developer (a model): the simulation fails with seed 21891. A move that isn't preceded by a checkpoint fetches megabytes of log for a second, so another worker claims the tenant too, and it has no standby
for a moment. The status then says not redundant, though nothing has failed. Seed 73009 with `-unannounced` ends the same way, when a checkpoint overtakes such a log. Nothing is lost. Real moves checkpoint first, so it would take a failover, and it hasn't been shown on real nodes.

## Changed tests

The trial of roll-backs is stricter: it runs in CI, and excuses no tenant. So are the trial of overload, whose pattern doesn't match a figure marked `MISSED`, and the verifier's check of a move's 409.
The simulation announces workers at the same point as before. `TestSeedsThatOnceFailed` runs its seeds in both modes.
With no new directories, the model of stores takes the same steps as before.
