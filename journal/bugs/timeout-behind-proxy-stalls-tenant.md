# A queued `BEGIN` that timed out behind the proxy stopped its tenant's writes for 5 s

Status: fixed
Area: transactions
Severity: outage

**Found** by an independent tester (a model). The new test showed it through a worker too.

**How it showed** A client hung up while its `BEGIN` waited for the write turn, which came free within half a second. The tenant's writes then waited for 5 s.

**Cause** The writer drops a new stream whose client has gone, but its client was the proxy. That notices a hang-up only at its next poll, and closed no stream.

**Fix** Whoever is about to give a client a new transaction with the write turn looks whether it has hung up. If so, it tells the writer, which ends that stream after 250 ms of silence if others wait.
It spares a stream whose answer a resend has had, or that has had another request. A later resend begins afresh. A writer of 0.6.0 takes the notice for an empty pipeline, so it needs no level.

The cost is one system call for each such transaction. A client that closes its own half of the connection, as netcat does, counts as gone, and so has only those 250 ms for its second request.
The 5 s remain if the `BEGIN` came in a cursor or with a long answer, or if the proxy itself had sent it twice.

**Rejected** To close the stream would lose the transaction of a resend through another proxy. To cancel a call at the instant of the hang-up would miss the requests that aren't on the event loop, such as any with `Paddock-Patience`.

**Tests** `TestADisownedBeginHoldsNobodyUpForLongUnlessItHasAClient` and `TestABeginWhoseClientLeftTheQueueHoldsNobodyUp`.
