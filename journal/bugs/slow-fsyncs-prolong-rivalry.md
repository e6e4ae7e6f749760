# With slow fsyncs on the stores, rivals for a deleted tenant's name undo each other

Status: fixed
Area: storage
Severity: outage

**Found** by `TestNoFaultOfAWorkerShowsThroughTheProxy`, once, on a machine whose disk and cores other tests had saturated. A creation, a fork, deletions and writes met on a name that had just been deleted, and three writes got 504 after 9 s.
Nothing was lost, and every request ended in time.

**How it shows** Each fsync of the stores takes 600 ms. Three creations and three deletions of one name arrive among reads, and about one read in ten gets 503 after 9 s. With the reads alone, each gets 404. At 400 ms it showed in one run of two, and at 250 ms in neither.

**Cause**, by reading. A 404 needs a settled tombstone, and so waits for whoever has claimed the name. That claim gets about a second to publish, or more if *reads* of the head are slow. Slow fsyncs leave reads fast.
So each waiter claims the name before the last one's head has arrived, and undoes it.

**Tried** Each claim of a vacant name that had no head added a turn to the wait, up to three, in takeovers, creations and `storage.Update`. At 600 ms, 10 and 1 of 96 reads still failed, against 11 and 12, and at 250 ms the slowest read took up to 6.1 s, against 4.4 s. That is no clear gain for a change to how takeovers wait, so it was dropped.
A lone creation also needs over its 8 s on such disks, as it does [with distant stores](distant-stores-fail-imports.md).

**The fix** has two parts, both in the stores (`whenDurable` in internal/store/quorum/call.go).

- A read showed a claim at once, while its claimant was still waiting for one or two fsyncs. So the claimant's turn was over before it heard that it had won. A read that finds a claim with no head now waits for that claim's fsync. The turn then begins when the claimant can act, and its head shows a round trip later.
- To settle a tombstone that was on disk already, a publish waited for every other name's fsync, and each 404 takes two such publishes. A call now waits only if its own name, or the map, has something unsynced.

The old case had 24 of 96 reads fail just before, and none after, with the slowest at 5.2 s. The two parts weren't measured apart.
`TestRivalsForANameHoldUpNoReadWhileTheStoresFsyncsAreSlow` is that case. `TestARivalsTurnBeginsOnlyOnceItsClaimIsOnDisk` and `TestACallWaitsOnlyForItsOwnNamesFsync` show the parts.
Creating a name that was just deleted still takes about six fsyncs in a row, so that call itself can run out of time on such disks.
