# Following the status's advice

Wrong advice can lose data, so tests follow it beside a continuous backup. Those in `e2e/advice_test.go` take each command from the status as it is printed.
They end only when the status says that all is well, the backup passes its check, and a restore gives the right rows.

| The status says | It advises | Test, after `TestTheAdviceOn` |
|---|---|---|
| Workers are down | `node remove` | `AWorkerThatIsDown` |
| Two or all of a tenant's workers are down | `node remove NAMES --accept-loss` | `ATenantWhoseWorkersAreDown` |
| The others can't prove that they have every commit | `node remove NAME` | `AWorkerThatStaysOffAfterAPowerCut` |
| No running worker has a tenant's log | `node remove NAMES` | `TenantsWhoseWorkersAllHaveNewNames` |
| Workers have lost their directories | `accept-loss --all` | `TenantsWhoseWorkersHaveLostTheirDirectories` |
| There is no standby | `node undrain` or `node remove` | `DrainsThatLeaveNoStandby` |
| A migration has failed | `migrate retry NAME` | `AFailedMigration` |
| Transactions wait for each other | `tenant limits --concurrent` or `concurrent on` | `AQueueOfTransactions` |
| A backup is overdue or behind | One `backup run`, to stop the series | `BackupsThatHaveStopped` |
| The backup can't copy a tenant | What its log says | `ATenantThatTheBackupCantCopy` |
| A restore hasn't finished | `backup restore-cluster` | `ARestoreThatHasNotFinished` |
| Workers are on the wrong storage | Deleting `cluster/mark` | `AnOldCopyOfALaterGroupOfStores` |
| A group is from before a move of slots | `accept-loss --stores` | `AGroupOfStoresFromBeforeAMoveOfSlots` |

`e2e/runbook_test.go` follows the rest that name a command: `accept-loss --stores` for two empty stores, `init` when storage is gone, and a purge and a restore for lost files.
It also starts nodes again, on their own directories or on empty ones.

They found one slip: [`migrate retry` lacked its argument](bugs/status-advises-retry-without-name.md).

## Not followed beside a backup

- `node remove` is also advised when the search for stranded tenants hasn't finished. No test can make that search run out of time reliably.
- Some advice is only to wait or try again: for stores that catch up, slots that move, workers that start or stop, takeovers, and searches.
- The rest is about machines: the network, slow nodes, full or hung disks, full logs, failing checkpoints, `/dev/shm`, certificates, failure domains, other releases, a group's list of stores, sealed slots, a first group that has gone back, and parts of a backup with different places.
