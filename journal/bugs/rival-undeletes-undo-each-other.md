# With slow storage, several undeletes of one name undo each other, and all fail

Status: fixed
Area: tenants
Severity: refusal

Found by an independent tester (a model), from a lead. Nothing is lost, and each call is answered in time. An undelete that is sent alone succeeds.

**Promise** "A deleted tenant can be brought back" (docs/internals/promises.md). Of rivals, one should get 201 and the others 409.

**Steps**

1. Delete a small tenant, and delay the links to the stores by 25 ms each way.
2. Send four undeletes of it at once.

All four get 503 or 504 after 9 s, and the tenant stays deleted. It showed in 6 runs of 6. At 10 ms each way, one of the rivals won in all 4 tries.

**Control** A lone undelete gets 201 after 4 s.

**Cause** `awaitRivals` (internal/worker/tenant/provision/create.go) gives the holder of a name between half of `uploadWait` and all of it, so 1.5 to 3 s, however slow storage is. But after its tombstone the holder
still has `Keep`, `Outlast`, `Sweep` and the upload to do, which took 1.3 to 3 s here. So the least patient rival claims the name, which undoes that work, and is undone in its turn. A build that logs each step showed this.
With an `uploadWait` of 30 s, one rival won in all 12 tries. By the code, forks and imports to one name share the fault.

**The fix** The holder shows its progress. Every half second in which a call to storage has ended, or bytes have gone into its upload, it publishes its tombstone again with the next odd `Seq`.
A rival's wait starts again at each new version. A holder that is dead or stuck shows nothing, and loses the name as soon as before. With the steps above, one undelete got 201 after about 4 s and the others 409, in 12 tries of 12.

**Tests** `TestRivalsWaitForACreationThatGetsOn`, in which nobody won before, and `TestACreationThatIsStuckLosesTheName`.

**Cost** Two writes of a head a second, for a creation that takes over half a second. A create that meets a long import of the same name used to undo it after 3 s. It now fails after 8 s, and says that another request is creating the name.

**Wrong guesses** That the wait should grow with the time of a read. A holder that has died looks the same, and a call that waits it out must still have time for its own work.
That a plain heartbeat would do: a holder whose disk has stalled would keep the name from a fork that is resent elsewhere.

In the verifier's run, SQL for the name got 503 for 9 s too. That had [a cause of its own](rival-updates-undo-each-other.md).
