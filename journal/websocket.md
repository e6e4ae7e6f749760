# Hrana over WebSocket

## The problem

A Node.js application spent 774 µs of its own CPU on a read, nearly all of it in `fetch`, and made 234 ORM transactions a second where `pg` made 2,324 ([the baseline](app-baseline.md#the-parts-alone)).
`@libsql/client` has a WebSocket transport, which needs only another URL. The goal was ten times those transactions.

## Where a stream lives

| Option | Outcome |
|---|---|
| Pass the socket's bytes to the writer, which holds its streams | Rejected on paper. The socket would end with every failover and move, and stock clients send nothing again. The writer would need a second set of rules for transactions |
| **The server that holds the socket keeps each stream's baton, and sends pipelines** | Chosen. Tokens, keys, receipts, the audit log and `base/txn` are those of HTTP, and the writer can't tell the difference. Package `websocket` needs one function, which starts a pipeline, so workers and the proxy share all of it |

The frames are our own 150 lines. `coder/websocket` and Gorilla's need a goroutine that blocks, with its buffers, for each socket, and so can't run on [the loop](proxy-loop.md). We didn't measure them.
The tests and `paddock verify` use the first as their client, so that the two ends share no mistake.

## What HTTP gave for free

Over HTTP, what a client sends in one breath is one pipeline. Here it is several messages, each in a TCP segment of its own, and the server often reads the first before the second is written.

- **A lone `BEGIN`, PRAGMA or temporary table.** Such a request is [refused because its own close would undo it](closing-streams.md). Over WebSocket that close may come after the answer.
  So the writer judges each stream's first request as if a close followed. If it refuses, it ends the stream, so that nothing runs which was sent behind. Otherwise the stream goes on.
  A transaction that a library begins for itself is exempt. Both clients send that `BEGIN` in a batch or with `want_rows: false`, while their `execute()` always asks for rows.
- **Requests behind a refused one.** If a `BEGIN` gets `OVERLOADED`, an `INSERT` that was sent behind it must not commit alone. So a refusal outside a transaction ends its stream, [unless nothing can count on it](bugs/knex-fails-for-good-after-one-refusal.md).
- **A stream whose baton is null** stays failed. Starting afresh would send what was meant for a temporary table to the real one.

| Option | Outcome |
|---|---|
| Wait a fixed time for the close | A guess that decides about data |
| Send a ping, and see whether the close or the pong comes first | Built first. [A gateway may answer the ping by itself](bugs/late-message-passes-socket-guards.md), and `batch()` and `migrate()` close only after their answer |
| Also fail a socket's lone writes after a lone `BEGIN` has passed, and recognise the form of `batch()` | Built in b7faab90. It missed a `BEGIN` as text or in a script, a change of sockets, and `migrate()` |
| Send a real close with every first request | Rejected on paper. It would end each kept stream after one statement |
| **Judge the first request as if it closed** | Chosen by a second independent tester (a model). The socket no longer reads SQL or pongs, and Python's `transaction()` no longer waits for a ping |

### What can't be told apart

In each row, the server has received the same messages when it must answer.

| Messages after `open_stream` | One history | The other | Choice |
|---|---|---|---|
| `sequence` of `BEGIN; INSERT …` | `executeMultiple()`, whose close is on its way | A kept stream, which will commit | Refuse both. The second can send `SELECT 1` first |
| `execute` of a `BEGIN`, a PRAGMA or a `CREATE TEMP`, with `want_rows: true` | `execute()`, whose close is on its way | `stream.query()` on a kept stream | The same. Python's DB-API differs only by leaving out an empty `args`, which is too little to trust |
| `execute` of `BEGIN`, with `want_rows: false`, then its answer and a close | A `transaction()` that is closed unused | A program on `hrana-client` that calls `stream.run("BEGIN")`, closes the stream, and writes on others | Accept both, or no transaction could begin. [The guarantees](../docs/internals/promises.md#where-safety-ends) state it |
| A `BEGIN` that gets 429, and then an `INSERT` | It was sent behind the `BEGIN`, and came late | The client saw the error, and went on | Refuse both. The second must open another stream |

## Smaller choices

| Question | Choice |
|---|---|
| Stored SQL belongs to the socket, and a writer's to a stream | Texts are filled in as a request arrives, so batons stay short. That alone would turn a batch of 10,000 uses of a 4 kB text into 40 MB, where HTTP sends 1 MB. Such a batch stores its texts, and closes them, within its own pipeline |
| `batch()` closes its stream only after its answer, which would double the calls | A close is sent only if the writer holds something. The baton of such a stream now begins with a sign, as that of a transaction did |
| The proxy can't check a `hello` | An empty pipeline would wake a tenant for each idle socket. Accepting every hello would let anyone hold a socket. So a worker answers one fixed pipeline as soon as it has checked the token |
| A long answer | It is cut into responses as it passes, and leaves in fragments, from the same spool as over HTTP. Short answers wait behind it, since the protocol can't interleave messages |
| Too many requests on a socket | To stop reading would deadlock a `COMMIT` behind the `BEGIN`s that wait for it. To fail one request could let a `COMMIT` behind it commit half. So they count as memory, and a socket that is over its share is closed, which rolls back |
| An application stores the same 100 texts on each of 50,000 sockets | That would be over 1 GB, so sockets share one copy |
| A socket that closes with a call under way | The call gets half a second before it is interrupted, since only its answer's baton can roll its transaction back at once |

## The result

**The goal is missed: one process makes 7.8 times the transactions.** These are three pairs of runs in turn, of 4 s each, with `paddock bench app --cores 8 --tenants 300` and a disk in memory.

| | 0.3.0, `node:orm` | Now, `ws:orm` |
|---|---|---|
| Transactions a second | 362, 430, 397 | 3,088, 3,324, 2,889 |
| Node's own CPU for a round trip, µs | 515, 458, 493 | 49, 46, 53 |

Node's one thread is then full, so the limit is the client. Its CPU is a tenth of what it was. The rate rose less since Node had spread `fetch` over 1.3 to 1.4 cores.
The server can only send fewer packets. Holding the responses to `open_stream` and `store_sql` for the next one raised transactions from 3,082 and 3,163 to 3,285 and 3,242 a second, and reads from 11,892 and 12,564 to 14,348 and 13,420.

A later profile of Node's thread found nothing more for the server to give. The socket's `writev` had 35%, the client's own code 35%, and the rest of Node 21%. The thread waited for only 9%, so a server that answered
in no time would reach about 8.6 times. More needs a client of our own, which we didn't write.

## What was tried on it

- `@libsql/client` through moves, a pause and a kill of the writer: at a worker, at a proxy with TLS, and behind nginx with TLS. Every acknowledged row was there once, and the only errors were `STREAM_EXPIRED`.
- Python's `libsql-client`, from its repository, through the same faults at a proxy: 18,530 rows were right, and 3 transactions were lost whole. All of 100 lone `BEGIN`s were refused, and its DB-API kept a PRAGMA. This was by hand, and no test repeats it.
- 50,100 idle sockets, on three proxies since a process could have only 20,000 files there. Together they took 0.7% of a core. Each added 3 to 11 kB of resident memory, which includes the garbage of its opening.
- Reading the code found that a socket's memory counted as that of the tenant in its URL before its token was accepted. So a stranger's unread pongs could have filled that tenant's share.
- `paddock verify` first recorded a `CONFLICT` over WebSocket as an answer, and failed it as undocumented. That was the checker's mistake: it now takes it for the 409 that it is over HTTP.

An independent tester (a model) then ran 24 scenarios over both HTTP and WebSocket, at a proxy and at a worker, and compared errors and data. They had lone statements, rebuilds through Drizzle, Kysely and Prisma's adapter,
lost transactions, stored SQL, limits, and tokens that expired or were revoked. They differed only in [a batch's last statement](bugs/socket-batch-drops-its-setup.md), and in the error for a message over 32 MiB.
Cursors came whole or failed when their writer was killed. No call ran that a stopping proxy had said wasn't run.

**A verdict on the changed tests,** by that tester. Those of `mux`, `httpapi` and the proxy only follow new signatures, and are as strict. `TestMovingIn` rightly stopped asking that every WebSocket be refused,
but nothing checked the advice in a refused upgrade any more. It does so again.

After the ping had gone, the second tester ran the 24 scenarios again at a proxy. Only the error for a message over 32 MiB differed. Python's client had all of 100 lone `BEGIN`s refused, and its DB-API still committed and kept a PRAGMA.
In three alternating runs on a very busy machine, its transactions took 3.3, 2.5 and 3.5 ms with the ping, and 3.7, 2.2 and 1.5 ms without. That rules out only a large slowdown.
`paddock verify` failed on the new rule, since it began some kept streams with a `BEGIN` that asked for rows. It now sends `BEGIN` as stock clients do, and its checks are unchanged.

The second tester judged the first one's change to `TestALoneBeginWaitsToSeeWhetherACloseFollows`. Its third case had required the bug: that a `BEGIN` run without its close after a second of silence.
The new case required the opposite, and a new test covered a pong that never comes, so the change was right and stricter. Both tests have since gone with the ping.

An independent reviewer (a model) judged the second tester's changes, which follow the new rule. `verify` had failed on a real refusal, which is deliberate and in the manual, and no release had WebSocket.
Its checks are as strict, though its `BEGIN` now asks for no rows over HTTP too. The tests that went had tested the ping. The new ones demand more: a refusal with no close in sight, and that nothing behind it runs.

A third tester (a model) sent 3,659 random calls of `@libsql/client` over both HTTP and WebSocket, at workers and at a proxy, with transactions, savepoints, PRAGMAs and temporary tables. All but 17 gave the same answers and rows.
In each of those, a `transaction()` began with a batch that ended the transaction by its own SQL, and left a PRAGMA or a temporary object unused. WebSocket refuses that, since it looks like a plain `batch()`.

## Stopping

[A busy socket used to lose calls when its server stopped](bugs/stopping-server-fails-busy-socket.md). That entry has the design, and the window that no server can close.
