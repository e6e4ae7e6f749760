# Long after a partition has healed, tenants' writes stop for 5 s

Status: fixed
Area: clients
Severity: outage

A developer (a model) saw it on [a real fleet](../grown-fleet.md#a-silent-zone), 15 s after a silent zone had returned. Tenants on many workers waited 5.03 s for their write turn.

We first blamed the moves back into that zone. But the waits had all begun within 0.6 s of each other, 54 s after the cut. That is when TCP sends a lost packet for the eighth time.

A proxy had given up on the silent workers, closed their connections, and sent its requests elsewhere. But a closed socket keeps what it hasn't delivered, and the kernel goes on trying. Those requests arrived at last, and were forwarded to the new writers.
A write among them is known by its key. A `BEGIN IMMEDIATE` leaves no receipt, so it ran again, and held the turn for a client that had long since finished.

On one machine, with one writer cut off for 15 s, a transaction waited 5.00 s at 26.8 s, which is the seventh try.

The proxy and the Go client now discard what is undelivered when they close a connection, and the same trial had no such wait. `TestAClosedConnectionDeliversNothingMore` covers it. Connections between nodes already broke after 3 s.
A stock client that goes straight to a worker can still send a late `BEGIN`, and the limit on idle transactions ends that.

## The second reading

An independent tester (a model) found nothing that the reset loses. The proxy and the Go client wait for the answer to whatever they mean to deliver, a stream's close included.
A `ROLLBACK` freed the turn at once when its client hung up straight after sending it, and when the proxy was stopped then. An upload of 30 MB arrived whole, the tests of TLS and of restarting a proxy passed, and no worker logged a reset.

The reset doesn't take back what a *paused* worker's kernel has already received. But such a worker asks whether the client has hung up before it forwards a request, and before it keeps a new stream.
In two trials, 31 tenants began a transaction while their writer was paused. None waited for its turn after that worker woke.
