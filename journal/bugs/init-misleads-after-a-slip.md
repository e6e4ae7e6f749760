# After a slip, `paddock init` made a new cluster or secret, or advised deleting the id

Status: fixed
Area: operations
Severity: outage

**Found by** an independent tester (a model), who ran it as one would after a disaster.

| What was run | What it did | What it does now |
|---|---|---|
| `--adopt` with a mistyped prefix | It founded an empty cluster there. With the prefix corrected, it kept that id and exited 0 | `--adopt` never founds, and fails if the id's file differs from the bucket's |
| In a copy of the directory from before the founding | It said that the storage was taken, advised deleting the id, and kept the copy's permit | It sees that the storage has this very id, and uses the permit up |
| With the id's file, but no secret | It made a secret that no node has | It asks for the secret |

**Cause.** `--adopt` meant "take whatever is there", for the sake of `paddock dev`, which now asks for each outcome by name. In the other two cases `init` acted without looking at what already existed.

**Tests.** `TestInitTakesABucketThatHoldsAClusterOnlyIfAsked` in `e2e`, and `TestACopyOfThePermitIsUsedUpOnceItMeetsItsCluster` in `cluster/founding`.
