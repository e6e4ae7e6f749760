# Snapshots, keys on the disk, the proxy's answers and shares of cores

From an independent tester (a model). It found [a wrong txid](../bugs/failed-write-moves-txid.md), [streams that kept their room](../bugs/rolled-back-streams-refuse-transactions.md)
and [a statement that starves](../bugs/own-queries-starve-long-statement.md).

## Leads

- After a restart of one of three workers with 36,000 open tenants, 11,000 still lacked a standby 35 s later. All nodes and the load shared three cores, and one read had waited 17 s.
- Not reached: a worker that says it is crowded. The smallest held just under 40,000 tenants.
- Not tried: a hung disk under the index of keys or the proxy's files, receipts of workers' keys from 0.2.0, and migrations that are refused room together.

## What held

| Tried | |
|---|---|
| 7,300 reads in transactions of up to 20 s, and 61 exports, against a model by txid. Beside them 5,800 writes, 202 restores, 48 `VACUUM`s, 10 moves and checkpoints every 1 or 2 s, in 128 to 256 MiB | All equal |
| 1.42 million keys with `--memory 128MiB`, and 9,500 repeats. The index's file was overwritten and cut, the tenant moved and slept, and all disks filled | None applied twice |
| 736 keys that 0.2.0 stored, in the log and in storage, each repeated three times after the upgrade | The first answer and txid |
| The proxy with 380 MB unread, its files damaged, and 2,855 answers while writers were killed and paused | Each was whole, or broke off visibly. No file stayed open |
| Revoking 32 tenants whose files were lost or damaged, some with settings in the log, then killing all workers and putting the files back | Old tokens stayed dead, and data and limits were kept |
| Migrations by `UPDATE`, `CREATE INDEX`, `VACUUM` and a temporary table, with all disks full | Each failed within 13 s, and its tenant served |
