# Polls of a feed wake an idle tenant again and again

Status: fixed
Area: clients
Severity: minor

**Found** by an independent tester (a model).

Ten readers polled a feed, with storage 30 ms away. Whenever the tenant went to sleep, a poll opened it again.

**Cause** A reader saw an open head, and asked the writer for its tail. If the tenant had gone cold by then, that request opened it. Only queries had a guard.

**Fix** Tails share that guard, and the reader looks at the head again. It waits for level 3, since the request has a new field.
A tail that finds no writer costs one more read of the head. After three refusals in a row the reader lets the tenant wake, since only that settles a head that is half published.

**Test** `TestATailThatMeetsASleepWakesNobody` and `TestATailThatMeetsASleepComesFromStorage`.
