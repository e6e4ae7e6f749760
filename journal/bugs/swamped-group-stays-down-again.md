# After one burst of wakes, sleeping tenants stay out of reach under a load that was carried before

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model) in 0.4.0. [The same bug](swamped-group-stays-down.md) was fixed in 0.3.0, and had come back. Its script had long been failing in its set-up, so nobody noticed.

**How it showed** Six workers open 70 sleeping tenants a second, through links of 1 Mbit/s to the stores, and clients retry for 30 s. Once, 3,000 more are asked for. From 70 to 100 s later, 0 to 143 of 2,100 requests were served, where 0.3.0 served 1,527 to 2,294.

## Causes

The first fix gave each group a gate for the reads that start work. A count of each node's bytes by kind of call showed what went around it.

| Cause | Fix | Test |
|---|---|---|
| Each wake that waited had its head read, in case it had a writer, and those reads passed no gate. They were up to ten times as many as the opens' | They wait at the group's gate | `TestALookAtAWaitingTenantsHeadMayBePutOff` |
| An open begins with a glance, which one store answers alone. So the gate didn't see the queues between the stores, where claims wait | A store whose calls lack their quorum for 0.5 s makes a glance a full read | `TestAGlanceWaitsWithTheCallsOfAStoreThatIsBehind` |
| A store forwarded every late call again, up to four times | It does so for calls that a later one has overtaken, and for the last | `TestCallsThatStandInAQueueAreNotAllForwardedAgain` |
| Slow uploads made each worker try 128 KiB as a witness, at all three stores, every 30 s. That filled each link for 6 s | A witness works up from 8 KiB | `TestUploadsThatAreSlowForAllMaroonNobodyAndAddLittle` |
| A store that had missed late writes scanned its peers in pages that each filled its link for a second, which made more writes late | Pages begin at 32 names, and grow only while they don't queue | `TestARescanKeepsAThinLinksQueueShortAndUsesAWideOne` |

## What each step did

Each row is one run, with 700 new requests in each 10 s. The burst follows the first.

| With | Served in each 10 s |
|---|---|
| Nothing | 700, 85, 0, 135, 25, 0, 0 |
| The gate on the late, full look only | 700, 88, 0, 0, 0, 0, 1 |
| And smaller pages | 700, 70, 0, 9, 14, 39, 105 |
| And the stores' other two changes | 700, 65, 0, 39, 39, 11, 0 |
| And the gate on the early look | 700, 153, 236, 891, 674, 191, 599 |
| And smaller trials | 700, 215, 705, 1093, 712, 534, 987 |
| The same, for longer | 700, 232, 541, 755, 544, 685, 729, 595, 546, 727, 662, 432 |

Our first three tries were guesses from reading, and only the count found the two that mattered most. We didn't try those two without the rest.

## Cost, and what is left

A scan takes five more round trips, and keeps to 32 names a page where a round trip takes over 0.5 s. A lost forward may be repeated one round trip later. While a group is swamped, a request that waits as a wake learns later that its tenant is open elsewhere.

The links stay full for as long as the retries and the scans last, so in the longer run about one request in nine was still not served.
