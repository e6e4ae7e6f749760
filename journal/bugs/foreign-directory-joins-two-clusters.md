# One node on another cluster's directory stops both clusters, if they share a secret

Status: fixed
Area: cluster
Severity: outage

Found by an independent tester (a model).

**Promise** With one store on another cluster's directory the other two "take nothing from it", and a worker on foreign storage "refuses every request" (docs/operating/storage.md).

**Steps** Run two clusters, A and B, with one secret and the same node names, as after a restore with `--keep-tokens`. Start one node of A on a copy of its namesake's directory from B. Its flags name only A.

With a store, four to six healthy nodes of both clusters exited, in 5 runs of 5. With a worker, B's namesake exited, and in 2 runs of 3 the worker became a member of B at A's URL.
A write with the admin token then got 200, and landed in B's tenant. With two secrets, nothing happened.

A lesser form needed no shared secret. A worker's directory that had run in another cluster for a few seconds listed that cluster's workers as down, through every restart.

**Cause** A node loaded its directory's cached view, whoever's that was, and dialled the cached addresses as well as the flags'. So it could register with B's coordinators.
A store met both clusters' nodes of each name, took one for a restart of the other, and told the earlier to exit.

**The fix** The cached view notes the addresses in `--coordinators` or `--etcd` with which it was saved. A node ignores it unless one of its present addresses is among those, or is one that a cached coordinator announced.
`TestANodeOnAnotherClustersDirectoryDialsOnlyItsOwnCoordinators` and `TestACachedViewIsUsedOnlyWithTheCoordinatorsThatItCameFrom` fail without it. The tester's cases then passed.

**The same mistake in the stores.** A developer (a model) then swapped two clusters' stores' directories, and swapped them back. The other four stores exited, with two secrets as with one.
Each directory had saved the strangers as later starts of its peers (S5), and so came home to refuse the real ones. A store now saves no start of a caller that speaks for other storage, which takes no part in its group anyway.
`TestANamesakeOfOtherStorageReplacesNoPeerForGood` fails without that. A caller that knows no storage yet is still saved, since it may be a replacement.

**Cost** A node whose every coordinator's address is changed in its flags, to ones that it has never heard announced, starts as if it had no cached view. That matters if those coordinators are down too.

**A wrong guess** We thought that it mattered only then. A second tester (a model) moved the coordinators while a worker was down: no node remembered that worker, and the status said that all was well.
So the view is now set aside, and its workers are taken back once the coordinator lists another worker of the same storage (`TestWorkersThatWereSetAsideReturnOnlyAmongTheirOwn`). They return as down, with no address:
at first they kept theirs, and a third tester (a model) showed that two foreign directories then vouch for each other, dial the other cluster, and make its workers exit.

**Left** Views still forget down workers if only one worker runs when the coordinators move, or if it restarts again before it meets a second. The status [finds them in storage](moved-coordinators-forget-workers.md).

**What wasn't done.** The storage's identity can't choose the view, since a foreign directory has the foreign identity too: only the flags say which cluster is meant.
Stores can't put that identity in their handshake either, since 0.2.0's nodes would refuse them, and the status could no longer name a misplaced one. So [a wrong flag](foreign-flag-joins-two-clusters.md) still joins two clusters.

**A verdict on the tests of 088c1c45**, by an independent tester (a model). The changed assertion, that `loadView` returns the members even when it distrusts them, is as strict as it should be.
What it used to guard moved to `Join`, and `TestANodeOnAnotherClustersDirectoryDialsOnlyItsOwnCoordinators` fails if `Join` uses them.
That commit's new test was too loose. The package passed with nothing set aside in `Join`, and the test passed with another storage's workers taken back.
It also accepted any second worker of the storage as proof, which [two foreign directories give each other](../trials/operations.md#new-workers-flags-unheld-leases-and-recalled-views).
The tests now check all three.
