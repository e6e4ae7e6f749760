# A request that waits for storage twice is refused after up to 18 s

Status: fixed
Area: storage
Severity: minor

`paddock verify --proxy --seed 264702116 --faults stop-slow-storage --duration 20s --rate 500` found it, and an independent tester (a model) traced it.

**How it showed.** A write got its 503 after 14.6 s, and in another run after 12.8 s. The promise is 10 s.

**Cause.** Each wait for storage got all of the request's patience, and one that ended counted as the SQL's own time. The writer's log of slow requests had `sql=26ms storage=14.305s`: 5.5 s of waits that ended, and then one of 8.8 s that didn't.

**A wrong guess** was the proxy, or the rollback after a refusal. Neither had any part in it.

| Option | Outcome |
|---|---|
| All waits share the patience | Rejected on paper. It would bring back [the scan that is cut off](lag-cuts-off-page-reads.md) |
| **Waits of over a second share it, and shorter ones are free** | Chosen |

**Cost.** A scan whose reads each take over a second is now refused after 9 s of those. What it has read is cached for its next attempt.

**Test.** `TestLongWaitsForStorageShareThePatienceAndShortOnesAreFree`.
