# The trial without the stores' fence sometimes never starts

Status: fixed
Area: tests
Severity: minor

**Found by** CI, twice: `deposed-writer-flushes-without-store-fence` failed after three minutes with "connection refused".

**Cause.** The test switched the fence off before the cluster's first start. New workers agree on storage's identity through that very fence, so two could each write their own,
and the loser took the storage for another cluster's. With eight clusters starting side by side on three cores, it happened three times within a minute. A release has no such switch.

**Wrong guess.** A clash of ports. The error had no node's log in it; now it has the end of each.

**The fix.** The nemesis switches rules off once the cluster serves. The attack, its timing and its checks are as they were, and it still fails unless the checker reports a lost commit.
The same loop of starts then ran for three minutes with no failure.
