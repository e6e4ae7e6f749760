# A lean fetch for Node.js

## The problem

With `@libsql/client`, a Node process spent 770 µs of its own CPU on a read, where `pg` spends 64 ([the baseline](app-baseline.md)). Our `retryingFetch` wrapped Node's `fetch`, and added a second request, a second response and two signals.
The aim was five times the ORM transactions of the stock client, with the same retries.

## The options

One process on Node 20 ran 32 callers of `execute` against a server with a fixed answer. The rows with a socket are the range of three runs, and the others are one run. The machine was busy, so trust only the order.

| The `fetch` that the client was given | CPU µs a request |
|---|---|
| One that does nothing, which leaves the client's own work | 64 |
| One that only reads the request's body | 76 by its stream, 82 by `text()` |
| One that only returns a real `Response`, with no headers | 82 |
| undici's `dispatch` | 197 to 198 |
| `node:http` with an agent | 238 to 266 |
| Bare sockets, with no parser | 300 to 312 |
| Node's own | 1,304 |

We had expected bare sockets to win, and they came last. We didn't find out why, since nothing then argued for a parser of our own. We chose undici, and its global dispatcher, so that an application's proxy and TLS settings still apply.
At first we depended on the undici package. But the release says that ours has no dependencies, and scripts that copied its source broke. Node has undici built in, and every copy of it keeps the global dispatcher under one versioned symbol, so we take it from there.
The retries know only a `Transport`, so other runtimes, and anyone who passes a `fetch`, run the same logic.

A real `Response` costs 18 µs before its headers, nearly all for a stream that nobody wants. Ours is a subclass that makes one only on demand. The price is that `text()` and `json()` don't mark the body as used.

## The result, which misses the aim

`paddock bench app --tenants 64 node:orm fetch:orm`, three times for each release of Node, in turn, on twelve cores of a busy machine:

| | Stock, transactions a second | Ours | Ratio | Stock, CPU µs a request | Ours |
|---|---|---|---|---|---|
| Node 20 | 271, 395, 306 | 1,020, 1,105, 580 | 3.8, 2.8, 1.9 | 689, 512, 620 | 157, 139, 222 |
| Node 24 | 454, 640, 374 | 1,069, 1,587, 1,044 | 2.4, 2.5, 2.8 | 464, 336, 533 | 122, 95, 130 |

CPU falls by more than the rate rises, because the stock client also keeps the collector's threads busy.
What is left is mostly not ours. In a profile on Node 20, our code had 10%, undici 6% and the socket's write 13%. The client makes a `Request` with a stream and a signal before it calls any `fetch`.
By the first table, that and reading it back take about 80 µs, which is nearly all that five times the stock rate allows. A client that must go faster should use WebSocket, where it makes no `Request`.

A second profile had the thread waiting for only 5%, and our code again at 10%, so neither a quicker server nor more tuning can close the gap. We rejected a `createClient` that turns an `http://` URL into a WebSocket by itself.
It would keep a socket for each tenant, and lose the retries when a server dies. Those are the two reasons for this package, and whoever needs neither can write `ws://`.

## Running a transaction again

`transaction` starts again after `SQLITE_BUSY`, and after `STREAM_EXPIRED` only if the `COMMIT` wasn't sent yet. A gateway that sends a `COMMIT` twice with no key can get that code for one that applied.
The loop that the manual used to show looked for `SQLITE_BUSY` in the error's text. Drizzle quotes the statement's values there, so the helper reads only codes.
