# The way with no proxy

## The problem

The proxy is a quarter of the servers' CPU, and [three fifths of that is the kernel's](all-cores.md#the-roofline). It is the one large cost that can go. The Go client and `paddock-fetch` already went straight to the writer, but each lacked something that the proxy has.

| | The proxy | The Go client | `paddock-fetch` |
|---|---|---|---|
| Knows a tenant's writer and standbys | For all tenants | Only in a `DB` that the program had kept | For all tenants |
| Shares a connection | Always | From four calls at once | Never |
| Has a standby confirm a read beside it (R3, R5) | Yes | No | No |
| Borrows the write turn | Yes | With a kept `DB` | Not with `concurrentWhenContended`, whose field hid the baton from it |
| Goes to a standby when the writer fails | Yes | With a kept `DB` | No |

Both now do all of that. [Performance](../docs/performance.md#beside-postgresql) has the result.

## The choices

| Question | Options | Choice |
|---|---|---|
| How does a read with no proxy take one trip between zones? | Through the standby in the caller's zone, which forwards it and finishes its wait (C8). Or as the proxy does | As the proxy does. The first needs no token, but makes a worker the proxy, at the same cost |
| May any client confirm for itself? | With any token; or only with a proxy's | Only with a proxy's. An unconfirmed answer could show a revoked token's holder data, or show a commit that is later lost. An application's server can keep that token as well as a proxy can |
| Where does the Go client keep routes? | In each `DB`; or in the table that the proxy had | In that table, which moved to `delivery`. A web application makes a `DB` for each request, and so always began with a forward |
| How does Node.js ask a standby? | An HTTP request for each question; or shared connections | Shared connections, opened through undici's dispatcher so that its TLS and proxy settings hold. A question then costs a few bytes. It is the protocol's second client, in about 450 lines, and has the same table of tests as the proxy |
| What about a request that no frame can stand for? | Drop the header; or use HTTP | HTTP, for any header or form that isn't on a list |
| How does Node.js find a dead connection? | It can't set `TCP_USER_TIMEOUT` | It pings a connection that owes something, and counts ticks, since its own event loop may stand still |

`paddock-fetch` still lacks the proxy's window, which narrows while a worker sheds, and its single search for each tenant's writer. Each of its requests backs off by itself.

## What it gains

One run sent each page or transaction of `mix@1200` through the proxies or through Go clients, switching at random every 125 ms for 40 s, with zones 1 ms apart. So the machine's noise falls on both alike.

| | Through proxies | Direct |
|---|---|---|
| The proxies' CPU, µs a request | 77 | 0 |
| The workers' | 231 | 229 |
| The generator's | 111 | 137 |
| A read's p50 and p99, ms | 2.3 and 7.2 | 1.9 and 4.6 |
| A transaction's p50 | 11.6 | 8.1 |

## Each kind of request, each way

One caller sent each kind to one tenant, with the disk in memory and no zones, on twelve cores whose neighbours were busy. These are medians in ms from single runs of under a second, before the changes below. Trust only factors of two.

| | HTTP, by the proxy | HTTP, to the writer | WebSocket, by the proxy | WebSocket, to the writer | `paddock-fetch` | Go, over HTTP | Go, shared |
|---|---|---|---|---|---|---|---|
| A read of one row | 3.3 | 2.3 | 0.7 | 0.5 | 0.8 | 0.9 | 0.35 |
| Of 200 | 4.8 | 2.4 | 1.6 | 1.8 | 2.0 | 1.5 | 0.8 |
| Of 50,000 | 389 | 382 | 353 | 367 | 384 | 124 | 127 |
| Of a blob of 2 MB | 38 | 41 | 43 | 43 | 39 | 12 | 15 |
| A batch of 5 inserts | 1.8 | 1.6 | 1.2 | 0.8 | 1.1 | 1.0 | 0.6 |
| Of 10,000 | 237 | 211 | 190 | 218 | 151 | 75 | 71 |
| A write of 2 MB | 37 | 33 | 50 | 69 | 35 | 22 | 23 |
| A transaction of 7 statements | 8.3 | 6.1 | 2.5 | 2.4 | 5.0 | 3.6 | 2.9 |
| Of 300 | 207 | 205 | 76 | 83 | 129 | 64 | 62 |
| A cursor of 10 rows | | | 1.0 | 0.5 | | 0.75 | |
| Of 50,000 | | | 225 | 260 | | 73 | |

The first five columns are `@libsql/client` and its Hrana client, which has no cursors over HTTP. Most of their time is Node's own. These were the gaps that are ours:

| Gap | What we did |
|---|---|
| A lone Go caller's read took 2.5 times as long as on a shared connection | A writer gets one at its fourth call, and no longer at four at once |
| A third of the servers' CPU for a read of 2 MB went on writing the answer to the spool, and reading it back | An answer of any size is sent from memory while its tenant has a share of that. We didn't time it again |
| `Scan` took a third of a Go cursor's time, by reflection | A value of the right type is assigned |
| A small cursor takes twice as long as a read, and more through the proxy, since no shared connection carries it | Nothing. A cursor may stream without end, so it needs flow control for each call. To try it whole and send it again if it is long would run a slow sort twice |

## A limit that we haven't explained

With one writer of 8 or 16 cores on a machine of 32, three Go clients in one process made 2,900 to 3,900 commits a second, where proxies made 5,000 to 8,700. The writer was half idle.
A trace of that process showed about 340 goroutines runnable while it used three of its 16 cores, and answers waited in its sockets. On twelve cores in all, the clients did fill a writer of 5 or 6.

We first blamed the connection's mutex, and then BBR, since only connections on the loop had been given Reno. We changed both, and neither lifted the limit. This kernel packs threads onto few virtual cores, which is our next guess.

With no zones, a busy Node.js process also borrowed for a fifth to two fifths of its requests. Its own queue is most of each round trip that it measures.
