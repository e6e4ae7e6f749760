# With storage down, a large write holds up its tenant's small commits

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it. Two of three stores were killed, and two clients retried an `INSERT` of 1.5 MB. That tenant's small writes then took 4.8 s at the median and up to 8.8 s, and a fifth of its interactive transactions got 429. Reads and other tenants were unharmed.
A write that needs an uncached page did the same. That broke the promise that open tenants keep committing while storage is down.

**Cause** `Writer.upload` waited for storage inside the write turn, for all of its request's 9 s.

**Fix** Once a request has waited for storage for 300 ms in the write turn, and another waits for that turn, the writer reads the tenant's head as a probe. Storage counts as down for that tenant if no such read succeeds for 2 s.
From then on, a request that holds others up for 100 ms is undone, and spends the rest of its wait outside the turn. Its router sends it again when storage answers, so a short outage still gives it no error.
The probe needs no sign from the stores' client, so it serves for S3 too, and for one group among several.

| With two clients that retry what needs storage | A small write's median wait | The longest |
|---|---|---|
| A large write, with two stores killed: before | 4.8 s | 8.8 s |
| After | 0.01 s | 1.8 s |
| An uncached page, with all stores paused: before | 0.36 s | 7.4 s |
| After | 0.01 s | 2.0 s |

**Wrong guesses** We had feared that slow storage would cut short every try. A probe that is answered only after 2 s therefore spares the next 9 s.
Our first form left the turn at once while storage was down. But the one store that is left of three still serves pages, though it can't read a head.

**Cost** Small writes wait for about 2 s once in each outage. An interactive transaction that is undone this way is lost, where it would have outlasted an outage of up to 9 s. That happens only if other writes wait behind it.

**Tests** `TestALargeWriteWaitsForStorageOutsideTheWriteTurn` and `TestStorageThatIsOnlySlowDoesNotCountAsDownAgainAndAgain`.
