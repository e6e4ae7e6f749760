# A stopping worker cut off its direct clients' transactions, and so stopped their tenants for 7 s

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it, with six stock clients that wrote to one tenant through one worker, with no proxy or load balancer.

**Cause.** The worker closed its port while a client's transaction had the write turn. Its `COMMIT` was refused, so all other writers of that tenant waited until it expired, those that can use other workers too. The worker in turn waited for their requests.

**The fix** uses [the proxy's hold](proxy-restart-strands-transaction.md). For a moment before it closes its port, a worker keeps new requests waiting, and lets open transactions end. That takes 0.1 s, or for as long as the requests under way keep becoming fewer.
It holds, and then redirects, only the stock clients that are known to follow. The first version also took any client in Go, and any with a key, and the trial of two releases rightly failed on those new answers.
The proxy's whole wind-down was rejected on paper, since it waits for the longest query, and a worker's clients have other workers.

| On a very busy machine | Before | After |
|---|---|---|
| A stop | 7.0 to 7.1 s, in 3 stops | 0.5 to 0.8 s, in 13 |
| The longest call with paddock-fetch | 7,251 ms | 213 ms |

**What is left.** A transaction whose client pauses for over 0.1 s is still cut off, as is one that a client which follows no redirects begins at the last moment. A client that knows only this worker is refused until it is back.

**The test** is `TestAStoppingWorkerLetsTransactionsEndAndRunsNothingThatItRedirects`.
