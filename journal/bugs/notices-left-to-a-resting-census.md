# Some notices came many minutes late

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model), by reading, before the feeds were released.

**How it showed.** In one run of `paddock verify --seed 274832833 --group-size 6 --commit-disks 3 --workers 6 --zones`, on a crowded machine, the feed of all tenants hadn't caught up a minute after the last fault.
That run's files weren't kept, so we don't know whether one of these causes was its own. Each gives that result.

**Cause.** The workers' ledgers dropped news in three ways, and none of them roused the census. No notice was lost for good. But the census rests for 50 times as long as its pass took, up to ten minutes, and finds a commit only after its checkpoint, which may take fifteen more.

1. A restarted worker's ledger took its first stamp from whoever asked first. If that was the census, a new consumer, or one with an older cursor, what it noted then lay before the other consumers' cursors, and they never got it.
2. A creation or a deletion was noted only if storage acknowledged it. One whose answer was lost may still stand.
3. To tell a new head from the settling of an old one, the ledger remembered which heads had been read. So a creation that the same worker read while it was being published passed for old.

**Fix.** A ledger's stamps begin at the time when its worker started. A creation or deletion with an unknown outcome gives the ledger a new id, so the census ends its rest, as it does after a restart.
To note it anyway would name a tenant that may never exist. Settling is now known by `storage.IsSettling`, and the memory of heads is gone.

**Wrong guesses.** We suspected `storage.Lately`, but only the continuous backup uses that. The census lists all heads.
We also expected a build whose census always rests for ten minutes to show the failure again. In two runs, one with that seed, it didn't, since most faults restart a worker and so start a pass.

**Tests.** `TestARestartedWorkerTellsEveryConsumerWhoeverAsksFirst`, `TestACreationWhoseOutcomeIsUnknownRousesTheCensus` and `TestACreationIsToldOnceThoughItIsReadMeanwhileAndSettledLater`.
`paddock verify` now also says whether the feed claimed to have caught up.
