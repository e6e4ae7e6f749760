# A typed call, and Hrana as an adapter

## The problem

A request travelled as JSON bytes. Six packages outside the engine searched those for a baton's mark, three compared them with the exact bodies of a WebSocket's token check and renewal, and three looked for the prefix of a keyed transaction.
So a space changed what a request meant. Sixteen packages imported `hrana`, most of them only for its types of values and errors, which left no place for a second protocol.

## The choice

Package `sqlcall` has the types of a call and its results, in no encoding. `hrana` decodes and encodes them. A small typed header has what is needed before the engine decodes the call: its purpose, its transaction's state, and whether its key stands for the whole transaction.
Each process reads that once, where the call comes in. The linter lets only the adapters import `hrana`.

| Question | Options | Choice |
|---|---|---|
| Where to decode | At the first worker, which would forward a binary form. Or at the writer | At the writer. A receipt knows its request by a hash of the bytes, a worker of 0.5.0 reads only JSON, and the first worker would pay for a decoding and an encoding that it doesn't need |
| Whether the header travels | From level 4 it could | It doesn't. Below level 4, and from any proxy, the receiver must read it from the bytes anyway, so that would be a second mechanism, to save 0.5 µs |
| A token's check and a cursor's renewal | New operations, or fields of the protocol | Fields, which the header turns into a purpose. Proxies have no level, so workers must understand those bytes for good |
| Whether the header names the session | It could hold the baton | Only the decoded call does. Nothing before the engine may trust a baton, or has a use for more than its state |

## What it costs

Each pair of programs ran at the same time on one core of a crowded machine, so that both met the same noise. The figures are ratios of CPU time, as the median (range) of five such runs.

| Benchmark | The table of clients | The header and `sqlcall` |
|---|---|---|
| `BenchmarkDecode/plain`, 2.4 µs | 1.05 (1.02 to 1.06) | 0.97 (0.95 to 0.98) |
| `BenchmarkDecode/shaped`, 0.5 µs | 1.02 (0.99 to 1.03) | 1.00 (0.99 to 1.02) |
| `BenchmarkPosting`, one tenant, 50 µs | 1.008 (1.001 to 1.014) | 0.996 (0.987 to 1.012) |
| `BenchmarkFront`, 33 µs | Not changed | 1.04 (1.03 to 1.06) |

`BenchmarkFront` now has both readings of the header, at 0.5 µs each for its 2 KB with no baton. It ends before the tenant, which used to make the same search twice for every request. So a forwarded request has as many searches as before, and one that comes straight to its writer has one fewer.
A search of our own in place of `bytes.Contains` saved 0.07 µs, and we left it out. That benchmark had also waited for each request on the loop, and so measured the watchdog's 0.9 ms.

## What still depends on the bytes

- A resend under an idempotency key must have the same bytes, since receipts store their hash.
- A header is read from the first 16 KiB, and Paddock's own fields count only in first place.
- Shapes and `LikelyCommits` compare bytes, which changes only speed.
- The audit log decodes an administrator's SQL a second time, and so does the answer to a refusal inside a transaction.
- A WebSocket's requests still reach the writer as pipelines, so the writer doesn't know of the connection.

`TestSpacesInTheJSONChangeNothing` sends the same calls to two tenants, once compact and once spaced at random, through workers and the proxy.
