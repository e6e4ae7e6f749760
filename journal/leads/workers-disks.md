# Leads in a worker's log, temporary files and stop

From an independent tester (a model). None was tried.

- The read-back of adopted records with thousands of tenants and a cold page cache: 32 readers serve them all.
- A start writes the last write again. On a full copy-on-write file system that may keep the worker down.
- A writer with no standby now reads a head from storage for each statement of a transaction, and for each 128 KiB of a cursor. On S3 that may hold a cursor to a few MB a second.
- An `audit` file of a later format is removed after one error in the log, as a damaged one is.

## Changed tests

The trial of roll-backs is stricter: it runs in CI, and excuses no tenant. So are the trial of overload, whose pattern doesn't match a figure marked `MISSED`, and the verifier's check of a move's 409.
The simulation announces workers at the same point as before. `TestSeedsThatOnceFailed` runs its seeds in both modes.
With no new directories, the model of stores takes the same steps as before.
