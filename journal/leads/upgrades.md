# Upgrades from 0.1.0 and 0.2.0

By an independent tester (a model), with the real releases' programs. One find: [a keyed call with a time](../bugs/upgraded-client-respells-keyed-time.md).

## What held

In 33 upgrades under keyed load, on one group of stores, two groups and S3, all 53,157 acknowledged commits were there, as were 13,200 sampled receipts and 2,640 points in history.
Tokens and revocations held, and each migration ran once. Most were checked again after another kill, and from storage alone.

- Stops: kills with commits in the logs, SIGTERM, a worker already dead, a rollout to 300 tenants, and kills during the first starts.
- Orders: stores before or after the workers (from 0.2.0), coordinators dead or paused, one worker upgraded alone, and one that came back on 0.2.0.
- Disks: one worker or store empty; and two workers, two stores or a later group empty at the first start, and then given back.
- 0.2.0's backups, in a directory: restores of tenants and clusters, further runs to the same place, and pruning. Old files expired under a retention of 1 s.
- 0.2.0's Go client, JavaScript package, proxy, batons and 33 commands. Its migration files in 15 layouts were left alone by a second `add`.

## Leads

- Upgraded workers that start while a killed old one is still listed (6 s) list themselves as down, and so don't count each other. If the old one then
  returns on 0.2.0, three of them wait for it alone. Their logs name it.
- After a full stop, an open tenant needs all its workers, and one still on 0.2.0 doesn't count. Only 0.2.0's notes on upgrading say to bring back or remove a worker that is down first.
- 0.2.0's `backup run` succeeds against upgraded nodes, and makes a snapshot that only this release can check.
- `roll-back` names, and leaves, tenants that took the migration under 0.1.0, a few that were taking it as 0.2.0 was killed, and one that 0.2.0 had restored.
- Not tried: backups in a bucket, a versioned bucket, your own etcd, tenants of gigabytes, damaged logs of version 1, and a move of slots that is certainly under way at the kill.
