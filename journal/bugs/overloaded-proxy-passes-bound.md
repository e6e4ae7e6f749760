# Through the proxy, requests to an overloaded cluster wait for over 10 s

Status: fixed
Area: overload
Severity: outage

Developers (models) measured 13.9 s, and later 10.4 s, with `paddock bench overload --cores 2 --duration 14s --tenants 1000 --times 10 --via proxy`. The proxy promises 10 s.

**Causes** Two waits ignored the time that a request had left. Both were found by reading, and each has a test that shows it. No slow run was traced to either, and the one run just before the fix had 9.5 s.

- A gate looked only at the oldest request of each line. One with a second left stood behind one that might wait for five, at the proxy's gate and at the worker's two.
- The proxy worked out what was left before it waited for one of its connections. That wait had no bound, and the worker could then hold the request for all of the old figure.

**Fix** A gate refuses each request when its own time ends, wherever it stands. The wait for a connection comes out of the request's time, and ends in a 429, since nothing was sent.
Three runs then had 7.0 to 7.4 s. A gate with a queue now looks through it up to 20 times a second.

[The entry on overload](../overload.md) has two like cases with the Go client: 14.1 s in a ramp on 40 workers, which wasn't run again, and 12 s for a request in doubt at a paused worker.
One run with `--pause` on capped links now had 6.6 s. That client promises no 10 s: it tries a call in doubt for all of `RetryFor`.

**Tests** `TestARequestIsRefusedWhenItsOwnPatienceEnds` and `TestTheWaitForAConnectionComesOutOfThePromise`.
