# `can-stop` said yes while the nodes that would stay were cut off from each other

Status: fixed
Area: operations
Severity: outage

**Found** by an independent tester (a model), before any release had it. With coordinator-1 and coordinator-2 cut off from each other, `can-stop coordinator-0` said yes, although those two could elect no leader.
With a worker cut off from store-1 and store-2, `can-stop store-0` said yes, although that worker would have had no storage.

**Cause** It judged each node by what the worker that was asked could see of it. Only stores, and workers that share tenants, reported their links, and all the other links worked through the node that was to stop.

**Fix** For `can-stop`, each worker tries every store, and each coordinator the others, for half a second. A cut between two nodes that would stay is a no.
A store that answers, and that the view doesn't know, no longer counts as staying either, since its domain may be the one that stops. That case came from reading the code.

| Rejected | Why |
|---|---|
| Report what each transport remembers | It notices a cut only on a link in use, and two followers have nothing to say to each other |
| Try the links for every `paddock status` | That is a call from each worker to each store, whenever a dashboard looks |

**Left** Coordinators try each other's peer ports, so a firewall that closes only the Raft port goes unseen.

**Test** `TestCanStopSeesThatThoseWhoStayAreCutOffFromEachOther` in `e2e`, and `TestCanStop` in `internal/worker/front/admin`.
