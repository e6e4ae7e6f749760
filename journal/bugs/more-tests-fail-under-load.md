# More tests failed on a busy machine

Status: fixed
Area: tests
Severity: minor

A developer (a model) found them by running the tests again and again under the race detector, with several busy threads a core. No limit on time was changed.

| Test | Cause | Fix |
|---|---|---|
| `TestSettingsHoldForRequestsThatWereAlreadyWaiting` | Its transaction was idle while 272 cursors were opened. That took over 5 s, so it was rightly rolled back | The cursors come first |
| `TestWaitsEnd` | A pool woke a claim before it had published its new total, so `Used` could lag behind a claim that had returned | The pool publishes first |
| `TestAStatementThatKeepsConflictingTakesTheTurn`, in 5 runs of 111 | Once a statement has waited for a core, a goroutine of the scheduler stays for 2 s. On made-up time, one that outlives its test is a panic | Every such test of the engine lets a minute pass at its end. 232 runs of 232 passed |
| `TestLosingEveryCoordinatorMarksNoWorkerDown` | Its rig drew ports at random, and gave one coordinator the port of another that was stopped | It holds a block of ports, as local clusters do, and gives none twice |
| `TestUnreadAnswersStayWithinTheProxysMemory`, on idle cores too | Its first unread answer came on a connection that had been read from. The kernel had grown that one's buffer, at times to 32 MiB, which took all 21 MiB. So the proxy rightly freed their room | Each unread answer has a new connection |
| `TestRequestsStayWhenEveryWorkerIsSlow` | When the stall ends, a health check may be answered just before the request. The client then rightly compares the workers, and the test counted those probes as resends. With the request 60 ms later, it failed each time | Probes count only during the stall |
| `TestTheCallsOfAFloodThatHasEndedAreNotRetriedForLong` | Beside two other floods, its calls took seconds to start. Meanwhile 512 got a place every 2 s, and those are never refused | It runs alone |
| `TestOnlyAPurgeGivesUpCommitsThatADamagedTenantCannotStore`, once | Its purge found no tenant. By the code, the router had sent it twice, which only the admin API hides. It didn't repeat in 100 runs | The tests of tenants check that one exists before its deletion, and then do as that API does |

**Checked** by an independent checker (a model). The tests of the proxy and the client check what they did, and the flood's still fails without its fix. The tenants' tests had become weaker: they passed with a writer that answers every deletion with `TENANT_NOT_FOUND`. `TestTheWriterConfirmsADeletion` fails then.
