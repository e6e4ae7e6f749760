# After an old copy of storage was accepted, backups keep the lost history's files, and are called sound

Status: fixed
Area: backups
Severity: loss

Found by an independent tester (a model), following the manual's steps for going on with an old copy.

**Promise** "A run that exits 0 has a snapshot that restores" ([backups](../../docs/operating/backups.md)).

**Steps**

1. Create a tenant and put it to sleep. Stop the workers and stores, copy the stores' directories, and start all again.
2. Insert 600 kB, put the tenant to sleep, and `paddock backup run PLACE`.
3. Stop all, put the copies back, delete each worker's `cluster/mark`, start all, and `paddock accept-loss --all`.
4. Insert 500 kB of other rows, and put the tenant to sleep. `backup run PLACE` now fails each time, with "stored data is corrupt: file 4-2 of acme", though storage is sound.
5. Let that checkpoint leave the history (`paddock retention 1s` in place of a week), and commit a few small rows.
6. `backup run` exits 0, and `backup check` says "is sound". `backup export PLACE acme FILE` fails with a checksum mismatch. The next prunes take the snapshots that still restore.

Three runs of three. The names must collide, which the restart in step 1 makes sure of. With a busy tenant's many files that should be common.

**Control** Without the run in step 2, every command succeeds.

**Cause** A file is named `LEASE-SEQ`, and an old copy grants the same lease numbers again, with the same identity of storage and id of the tenant.
`capture.try` takes a listed file for copied if the earlier entry has one of that name. It compares neither the size nor anything else.
The audit reads only catalogs and logs, and for pages accepts any file that is long enough. `check` compares a file with the hash taken when it was copied.
`accept-loss --stores` can grant a lease number twice too. The manual doesn't say to start a new place after either.

**Fix** Each process now starts to count its files at a random number, out of 2^34. So a lease that is granted twice uses other names, for backups and for caches alike. That costs up to four bytes wherever a file is named.
A run also copies a file again if its size has changed, which mends nearly all that 0.2.0 left. Comparing contents was rejected: storage lists no hashes, so every run would read every file.

`TestABackupGoesOnAfterStorageHasGoneBackToACopy` shows it.
