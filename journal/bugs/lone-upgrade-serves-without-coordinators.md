# A worker that is upgraded alone serves, if the coordinators are silent for 3 s as it starts

Status: open

Found by an independent tester (a model), trying the [fix for a rolling upgrade](rolling-upgrade-stops-tenants.md). No commit was lost or doubled, in two runs under load.

**Promise** The changelog: "A worker that is upgraded alone waits, and serves nothing, until the others have stopped." The operator has still ignored its advice to stop them all.

**Steps**

1. Run three workers of 0.2.0, with a cold tenant and an open one.
2. Stop one worker, pause the coordinator, and start that worker with this program. Let the coordinator go on after 5 s.
3. Ten seconds later, write to both tenants through that worker, and read the cold one through another.

Its `/readyz` is 200, and stays so though it now sees the old workers. The open tenant gets 503 through it. It opens the cold one in the new format, and the old workers then answer 503 for that, "a tenant's settings has version 3".
Adding a migration through an old worker gets 504, "cannot unmarshal object into Go value of type string". The status names it only as a worker that has stopped answering. Two runs of two. Finishing the upgrade ends all this.

**Control** Without the pause it waits, and the old workers serve both.

**Cause** `AwaitCluster` (internal/cluster/edition.go) gives up after `viewWait`, even if its cached view has running workers of the old edition. That lets a whole cluster be upgraded with no coordinators, but nothing looks again once the view is live.

**A right result** It first asks the old workers that its cache names whether they run, or at least fails `/readyz` once it sees that it is outnumbered.
