# net/http or fasthttp

## The problem

A commit may cost 190 µs of CPU over all nodes, and a bare `net/http` request had measured 45 µs. We wanted HTTP, the token
and forwarding under 25 µs together.

Both were built in full. The `net/http` one is the tag `first-end-to-end`, from "Add the worker: HTTP interface,
administration and wiring" (9d06fde). "Serve HTTP with fasthttp" (6f79160) replaced it.

## The numbers

`paddock bench --tenants 1000 --duration 10s`, through a random worker, the two programs in turn. CPU is that of all nodes.
Other work shared the machine, so compare only within a row.

| Setting | `net/http`: µs a commit | commits/s | fasthttp: µs a commit | commits/s |
|---|---|---|---|---|
| `--cores 6`, shared with other work | 237 | 17,754 | 215 | 16,553 |
| | 250 | 12,013 | 221 | 13,334 |
| | 264 | 10,441 | 240 | 12,710 |
| `--cores 8`, of its own | 240 | 25,092 | 231 | 23,012 |
| | 267 | 22,020 | 209 | 32,016 |
| | 231 | 31,299 | 227 | 31,476 |

fasthttp used less CPU in all six pairs: 4 to 58 µs less, and 23 µs at the median. Throughput was too noisy to decide
anything, and was lower in two pairs. With one client the median latency was the same: 1.22, 1.22 and 1.42 ms against 1.20,
1.26 and 1.18 ms. In a worker's profile, `net/http` spent 6% on parsing the request, and fasthttp 1.4%.

`go test -bench Front -cpu 1 ./internal/worker/front/httpapi` times HTTP, the token and a forward over TLS to a worker that does nothing,
with a 2 KB body. It gave 25.0, 25.6 and 28.7 µs, which includes the client's own read and write. In the real cluster the
same code, without the transport's loops, was 23% of a worker's profile, or about 45 µs. Socket calls were a third of that.
So the 25 µs is met on its own, and missed beside the rest of the work.

We kept fasthttp: a tenth of all CPU is more than any other change at this layer could give.

## What it cost

- **No HTTP/2.** No stock client needs it.
- **It doesn't notice a client hanging up.** An abandoned endless query would keep the tenant's write turn for 30 s. One
  sweep now polls the sockets of slow requests, and ends their contexts.
- **Its adaptor for `net/http` handlers reads the whole body into memory**, and an import can be 10 GB. We wrote a small one
  that streams, and kept `ServeMux`, pprof and Prometheus's handler for everything but SQL.
- **A streamed body that is cut short ends with a plain EOF.** We compare with the announced length.
- **It copies a streamed answer 4 KB at a time**, with a flush for each. Exports of 300 MB ran at 160 to 280 MB/s until
  the answer wrote itself through `BodyWriterTo`, and at 360 to 530 MB/s after (four runs each, on a busy machine).
- **It answers 400 on a new connection that stays silent.** Clients' pools dial ahead, and one could have taken that for the
  answer to its next request. Only a benchmark with 8,000 tenants, whose pool sat idle for over 10 s, showed it. The
  connection is now just closed.

## Not built

Two servers on one port, with connections handed to `net/http` for administration. A client that mixes SQL and health
checks in one pool would see its connections drift to the slower server.
