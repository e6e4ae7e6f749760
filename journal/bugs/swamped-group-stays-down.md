# After one burst, a group of stores stays swamped by a load that it carried before

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Where availability ends, nothing is lost, and service returns when the cause goes.
- An overloaded cluster keeps its rate and its writers.

## How it showed

Six workers open 70 sleeping tenants a second. A link of 1 Mbit/s into each store stands for its cores, and allows about 160. Clients retry a 503 for 30 s, as the Go client does. Once, 3,000 more tenants are asked for, one request each. From 70 to 100 s later, about 200 of 2,100 requests are served, in 2 runs of 2. Without the burst all are. If clients never retry, the group recovers after about 30 s.

## Cause

Each worker runs up to 1,024 takeovers for requests, and starts more the slower storage is (internal/worker/replication/protocol/schedule.go). Each call about a head is given up after 3 s (internal/worker/replication/env.go), but stays in the queue, and its takeover starts again. An open needs three calls in a row, so once the queue is that long almost none finishes. Only uploads have a window for each group.

## A right result

The group keeps finishing opens at about its capacity, and refuses the rest.

The expected failure [`swamped_group_stays_down.py`](../../openbugs/cases/swamped_group_stays_down.py) shows it.
