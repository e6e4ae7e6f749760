# After one burst, a group of stores stays swamped by a load that it carried before

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Where availability ends, nothing is lost, and service returns when the cause goes.
- An overloaded cluster keeps its rate and its writers.

## How it showed

Six workers open 70 sleeping tenants a second. A link of 1 Mbit/s into each store stands for its cores, and allows about 160. Clients retry a 503 for 30 s, as the Go client does. Once, 3,000 more tenants are asked for, one request each. From 70 to 100 s later, about 200 of 2,100 requests are served, in 2 runs of 2. Without the burst all are. If clients never retry, the group recovers after about 30 s.

## Cause

Each worker runs up to 1,024 takeovers for requests, and starts more the slower storage is (internal/worker/replication/protocol/schedule.go). Each call about a head is given up after 3 s (internal/worker/replication/env.go), but stays in the queue, and its takeover starts again. An open needs three calls in a row, so once the queue is that long almost none finishes. Only uploads have a window for each group.

## A right result

The group keeps finishing opens at about its capacity, and refuses the rest.

## The fix

Each worker has a window for each group on the reads that start work: opens, and look-ups of a writer (`internal/store/reads.go`). It halves when one takes over 500 ms, down to 2, and a read that gets no turn in a second is refused
without being sent. Claims, publishes and the checks on storage never wait there, so an open that has begun is finished. A window on all calls would have made each of the three queue again, and would have let a worker maroon itself.

Stores had an unbounded retry too. One that had missed writes asked for a page of heads every 250 ms until it came, and each question put another copy in the queue. It now waits twice as long each time, up to 4 s.

The case no longer showed before the fix, in one run, so it was made harder: 100 opens a second, and a burst of 6,000. Each 10 s then served 1000, 89, 279, 372, 355, 444, 371 and 232 before the fix, and 714, 865, 403, 859, 1036, 905, 1171 and 1123 after it.
That is six workers on one machine. The run with 1,008 was not repeated.

While a group takes over 500 ms for a read, a worker starts only two opens at a time there, and a failover that must read first waits among them.
`TestAGroupThatIsSlowIsSentLittleNewWork`, `TestAnOpenStartsWithAReadThatMayBePutOff` and `TestALatePageIsAskedForEverMoreSeldom` show it.
