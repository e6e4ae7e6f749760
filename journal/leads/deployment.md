# Leads on deploying, disasters and backups

An independent tester (a model) left these. Each says how far it was taken.

- After an old copy, `accept-loss --all` named eight tenants, though all twelve had gone back. Seen once.
- `fleet run` restarts a node from the program's path, so after the package is installed a crash upgrades that one node. Not tried.
- 0.2.0's `backup run`, on upgraded nodes, counted one tenant too many just after a delete, perhaps taking the tombstone for an unchanged head. The new program's run was right. Seen once.
- After a new secret, `--cluster DIR` has the old admin token until the plan is run again. The manual doesn't say so.
- A plan takes workers' flags with which no worker should start, such as `--standbys 3`, `--secret`, `--name`, or `--tls-cert` alone. A `--storage` after `--` passes the guard against changing storage. Only planned.
- A backup's `known` checkpoint and its "fails once" for a gap weren't tried across an interrupted run. Nor were your own etcd and `--peer-ca`.

## Tried, with nothing wrong

Most ran on fleets from `fleet plan`, under keyed inserts that each checked the count of rows.

- Growing from three hosts to six, replacing four in turn at new addresses, removing their workers, and full stops with stale and fresh configurations.
- Adding two groups while hosts were killed, paused and emptied, with backups, checks, exports and prunes throughout.
- Losing each of three racks, moves and drains: no standby shared its writer's domain.
- A new secret: old tokens ended, and data, idempotency keys and backups went on. Clients' TLS, its renewal, and wiped coordinators.
- A new cluster on the bucket, with old, new and mixed workers' names. Two lost stores of the first and of a later group. An old copy, followed by failovers.
- The changelog's upgrade from 0.2.0 after a kill, with two groups, deleted tenants and old snapshots, and then `restore-cluster`. Kills in a mixed cluster lost nothing.
- Runs interrupted twice over 3,200 tenants, with purges, namesakes and prunes in between, and then restored and compared.
- Purges during a move of slots, with a store killed: no store's disk had the content a minute later.

## Changed tests

| Test | Verdict |
|---|---|
| `TestCallsThatNeedACheckpointGiveUpOnSilentStorage` | As strict. Only its set-up changed |
| `TestATenantThatNobodyCanTakeOverSeldomTroublesItsHomes` | Stricter in its counts, but narrower: it no longer runs the router's loop. `TestARequestPausesBetweenItsRounds` now does, and fails if the pauses are ignored |
| `TestAForkOutlastsItsSourcesIdleTime`, `TestASlowTargetHoldsUpNeitherItsMoveNorOtherCalls`, the verifier's 409 for moves | Stricter |
| The trials of roll-backs and of overload | Stricter: no tenant is excused, the first now runs with the tag `long`, and the second bounds the wait |
| The trial of a deposed writer's flush | As strict. With every safeguard on it fails if any tenant needed consent |
| `TestEveryFaultOnEveryRole` | The same faults. It skips the new stops, which have a trial of their own |
| The backup's end-to-end test, the driver's times, the roll-back's count of commits | As strict, for behaviour that changed on purpose |
| Later edits to `movingin_test.go`, `replaced_test.go`, `revoke_test.go` and `rollback_test.go` | Renames, a changed message and added checks |

These were judged by reading, without breaking the code to see them fail.
