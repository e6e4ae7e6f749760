# Leads in disks, stores and the cluster

These are suspicions and oddities that are still open. The trials of [disks](../trials/disks.md), [storage](../trials/storage.md) and [operations](../trials/operations.md) have what held.

## Workers' disks

- A worker whose every write to the cache takes 6 s fails and passes `/readyz` in turn. No insert failed.
- With each read of the file of kept answers delayed by 500 ms, a resend of a large answer gets `STREAM_EXPIRED` after 9 s. Its transaction had rolled back, so only the answer is lost.
- That file never shrinks while it holds any answer.
- By reading, a start writes the log's last write again, which may keep a worker down on a full copy-on-write file system.
- By reading, a hung disk may stall `readCached`, the loop that looks for a worker's replacement, and SQL with a named token for up to 400 ms.
- The read-back of adopted records has 32 readers for all tenants. It wasn't tried with thousands of them and a cold cache.

## Stores

- If the first group goes back to the middle of a move, all tenants are served, but the status stays not redundant, and both its remedies need copies that may not exist.
- If two groups each lose two stores and the workers restart, `accept-loss --stores` reaches only the first, and must be run again. The status says so. This was seen once.
- After an old copy and `accept-loss --all`, the status once named a tenant as waiting 15 s later, which then went on unaided. Six repeats didn't show it.
- With two stores of a later group down, `token revoke` takes 10 s and gets 504.
- By reading, a writer with no standby reads a head from storage for each statement of a transaction and each 128 KiB of a cursor. Those reads share the window on opens, so a burst of opens could hold it up.

## Membership and operating

- A worker that started while cut off from S3 enrols late, and so counts as later than its replacement, which exits. This was seen twice, before workers had terms.
- A worker on an emptied directory, with the coordinators down, served SQL but failed `/readyz` throughout, as the manual says.
- A healthy worker once called itself slow, 3 s after two of its five peers did. Only the limit on evictions kept it at work. The cores were shared.
- A coordinator that is restarted twice within a second sometimes takes 7 to 10 s to return, probably since etcd dropped its change of members.
- After a new secret, `--cluster DIR` has the old admin token until the plan is run again.
- By reading, the coordinator's etcd writes its panics straight to standard error, so a full pipe may keep it from exiting.
- By reading, all of a new worker's looks at a store share 1 s, so a wrong `--stores` may go unnoticed if the stores are far away.

## After storage has gone back

These were only read:

- The coordinators may keep a higher version of the cluster record than storage has. A change that isn't announced directly then reaches other nodes only by their poll, within 10 s.
- `accept-loss --all` may revoke the tokens of a tenant that was restored under the name of one whose tokens had been revoked. That errs on the safe side.

## Zones

- In a zone that lost a fifth of its packets, one worker once counted as cut off from storage, but never as slow. Standbys were still being replaced after 30 s, with a p99 of 1.4 s. That was one run of twelve.
- A worker that stood still for 600 ms at a time, which is too short for a lapse, often stayed in service on a crowded host.

## A stop with distant stores

In one of two runs of `paddock verify --proxy --seed 264702116 --faults stop-slow-storage --duration 20s --rate 500`, the stopping worker still had one tenant after 25 s, and a few requests of three tenants waited for their whole 9 s.
Each call to storage takes 1.2 s there. The cause wasn't traced.

## Seen once, on a crowded machine

Two runs of `paddock verify` failed at a load of 100 to 300 on 20 cores.

- With `--seed 673597677` on S3, three calls took over 10 s. The first was a fork at a time, of 11.6 s, across a pause and then a partial cut. We don't know what the other two were.
  A fork may wait 9 s for a writer, do its work, and then wait 3 s for the new tenant's writer. The manual allows that, but the checker does so only during a compound fault.
- With `--seed 274832833 --group-size 6 --commit-disks 3 --workers 6 --zones --rate 200 --large-mb 1`, forks at a time and a move took 15 to 21 s, while one store was paused and another had restarted. An audit event also wasn't in the log after 8 s.
  One fork failed with "earlier uploads are slow". By reading, uploads that take over 500 ms narrow a worker's window until it rests 2 s after each, even for a call that somebody waits for.
  That fits, but wasn't measured. The same seed passed once more on crowded cores, and once on quiet ones.
- With 1,000 workers that had started 26 s before, `node add-stores` said that a running store wasn't running, while the status said that all was well. `node list` showed it as up three minutes later. It was seen once, and not tried again.
- While a host was being replaced, the status said that no `--domain` names a zone. The dead worker seems to count as a fourth zone.
- A busy restored tenant's old files [may outlast the retention](../bugs/sweep-misses-late-files-of-long-restore.md) for as long as its first writer's lease lasts. That was only read.
- `TestOpenTenantsOutlastTheKeyServiceAndColdOnesWaitForIt` failed once, when its cold tenant answered with Vault paused. That didn't recur in over 50 runs, nor had any worker the key after 36 more of its restarts.
  The test now also checks that the tenant is still cold and encrypted, which would tell a needless wake from a creation that missed the order.
- With storage out, `migrate status` twice took 10.002 s to fail, in `paddock verify --seed 179730587` at a load of 110. It may wait for storage twice.
