# Request ids, and the cause of a lost transaction

## The problem

A model that tried 0.3.0 as a new user met a slow request, and had nothing to search the logs for. It also cancelled a transaction, whose `STREAM_EXPIRED` then listed six causes.
The request's path is tuned to the microsecond, so neither mend could cost much.

## The id

| Option | Trouble |
|---|---|
| The hash of the idempotency key, which already travels | A worker's own keys are unique only within a tenant, and are made after the audit event. Refusals and administrative calls have none, and the proxy would need a SHA-256 for each request |
| Any text that the client sends | It must be copied, bounded and escaped at every hop |
| 64 random bits, from the first process that the request meets | **Chosen.** A `traceparent` is parsed to numbers too, so no client's text reaches a header or a log |

Shared connections carry it under a flag, in version 2 of `mux`. Their answers leave it out, since the client chose it. A new client of a 0.3.0 worker uses HTTP instead.
A WebSocket has no headers, but tracing libraries put `traceparent` in a comment. So the slow log looks for one, which costs nothing until a request has taken a second.
The audit log counts equal events as one, which bounds a flood. An id in the event's key would have ended that, so an event lists the first 16.

`BenchmarkTag` draws, encodes, decodes and prints an id in 70 to 79 ns on a busy machine, or 111 to 129 ns with a trace, and allocates nothing. An answer grows by 38 bytes, and each hop's request by 9.
In `bench app point`, run in turn, proxies and workers took 45.6, 47.4 and 58.7 µs a request without ids, and 48.2, 53.7 and 46.0 with them. That noise is far above what the ids should cost.

## The cause

A lost transaction holds nothing at its writer, so its baton carries the cause, in spare bits. A loss between two requests has no baton to tell. To keep the stream for that would have kept its tenant awake,
so the cause goes into a fixed table of 16,384 entries, where a later one may replace it. A writer tells another writer's streams by 12 bits of their ids.
That says only that the tenant has been opened again since, and not whether it moved, slept or failed over. If nothing is known, the message says so.

## What an independent tester (a model) found

One bug: [a transaction that had committed was called rolled back](bugs/committed-transaction-called-rolled-back.md).

Thirteen values of both headers, most of them malformed or huge, went with twelve kinds of HTTP request to a worker and a proxy. None reached a header or a log as text. The Go client and the proxy of 0.3.0 still work.
The two changed tests of `mux`'s versions are as strict as before: one now checks which version is chosen, and the other still offers the first unknown one.
