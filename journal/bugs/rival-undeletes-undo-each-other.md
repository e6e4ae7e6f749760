# With slow storage, several undeletes of one name undo each other, and all fail

Status: open

Found by an independent tester (a model), from [a lead](../leads/late-fixes.md). Nothing is lost, and each call is answered in time. An undelete that is sent alone succeeds.

**Promise** "A deleted tenant can be brought back" (docs/guarantees.md). Of rivals, one should get 201 and the others 409.

**Steps**

1. Delete a small tenant, and delay the links to the stores by 25 ms each way.
2. Send four undeletes of it at once.

All four get 503 or 504 after 9 s, and the tenant stays deleted. It showed in 6 runs of 6. At 10 ms each way, one of the rivals won in all 4 tries.

**Control** A lone undelete gets 201 after 4 s.

**Cause** `awaitRivals` (internal/worker/tenant/provision/create.go) gives the holder of a name between half of `uploadWait` and all of it, so 1.5 to 3 s, however slow storage is. But after its tombstone the holder
still has `Keep`, `Outlast`, `Sweep` and the upload to do, which took 1.3 to 3 s here. So the least patient rival claims the name, which undoes that work, and is undone in its turn. A build that logs each step showed this.
With an `uploadWait` of 30 s, one rival won in all 12 tries. By the code, forks and imports to one name share the fault.

**A right result** The wait grows with the time that a read of storage takes, as a takeover's `rivalTurn` does.

**Not explained** In the verifier's run, SQL for the name got 503 for 9 s too. Here it mostly got 404 within 6 s, and 503 only where a lone undelete failed as well.

[`rival_undeletes_undo_each_other.py`](../../openbugs/cases/rival_undeletes_undo_each_other.py) shows it.

**Why a longer wait isn't enough** A holder that has died looks the same. A call that waits it out must still have time for its own work, or the name would stay blocked until the janitor comes.
So the holder would have to show its progress. That was not tried.
