# An upgrade from 0.2.0 by the manual fails requests, while the status says that all is well

Status: fixed
Area: operations
Severity: outage

Found by an independent tester (a model), following "Restart or upgrade" in [operating](../../docs/operating/operate.md#restart-or-upgrade) under load.

**Promise** That page asks for a full stop only from 0.1.0: "Otherwise go a host at a time, and wait until all is well before the next". "Clients that retry with keys see no error."
Only the changelog says to stop every worker for this upgrade.

**Steps** Run four workers of 0.2.0 with eight open tenants. Stop one with SIGTERM, and start it with this program. `paddock status --wait` exits 0 with "All is well", and its `/readyz` is 200.
Send a keyed insert for each tenant to it: all eight get 504 after 9 s. Two runs of two, and two more on a planned fleet.

On the planned fleet, with keyed clients that send to any worker, commits fell from about 250 a second to under 20 after the first host. The status still said "All is well" after the second.
With `--idle-after 2s`, tenants were out for up to 107 s, until the last host was done. No commit was lost or doubled.

**Control** With all four workers stopped and upgraded together, all eight succeed.

**Cause** A forwarded request went from format 2 to 3, and neither side reads the other's, but the two releases still connect. So they pass for well to the status and to `/readyz`, and stand by for each other.
The refusal ("a forwarded request has version 3, and this release reads version 2") also counts as an unknown outcome, though nothing ran.

**Fix** Stored formats changed too, so the two releases can't be made to work together. A worker now announces an *edition*, and those of different editions refuse each other's connections.
One that starts among a majority of another edition waits, listed as down, takes no clients, and logs why. So `status --wait` fails at the first host. If the operator goes on regardless, the old workers
serve until the last stops, and then the new ones begin. An old worker that turns up later counts as down, and the status names it as a risk. The manual now asks for the full stop.

With 0.2.0's program and four workers upgraded in turn, all eight tenants took a write after each step, and had each once. The tester's script waits for "All is well" in the mixed cluster, which now never comes.

**Cost** A worker whose cached view has running workers of the old edition waits up to 3 s for the coordinators. After old workers were killed, it waits for their sessions to expire.

**Tests** `TestAWorkerWaitsWhileTheClusterRunsOnAnEarlierEdition` in `cluster`, and `TestStatus` in `worker/front/admin`. No test runs 0.2.0's program.

**Since** a node [refuses a directory from before levels](../offline-upgrade.md), no worker waits among old ones. `TestAnEarlierDirectoryIsLeftAsItIsUntilTheOperatorRaisesIt`,
`TestAnOfflineUpgradeChangesNothingWhileTheClusterMayRun` and `TestOnlyARaisedWorkerRaisesTheRecord` have replaced the tests of that wait.
