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

- **A lone `BEGIN`.** `execute("BEGIN")` is refused because its own close would undo it, and the application's next writes would commit one by one. Over WebSocket that close may come after the answer.
  Waiting a fixed time for it would be a guess that decides about data. So the server sends a ping. JavaScript answers that only after it has finished what it was sending, and so the close or the pong arrives first.
  That costs one round trip, and only when a stream's *first* request is a script or no plain statement. An ORM's transaction begins with a batch, and never pays it.
  A gateway that answers pings by itself makes this [a race again](bugs/late-message-passes-socket-guards.md). nginx passes them on.
- **Requests behind a refused one.** If a `BEGIN` gets `OVERLOADED`, an `INSERT` that was sent behind it must not commit alone. Ending the stream for good would break clients that keep one, as Python's DB-API does.
  So a ping goes out ahead of the error, and whatever arrives before its pong fails.
- **A stream whose baton is null** stays failed. Starting afresh would send what was meant for a temporary table to the real one.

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

## What is left

A busy socket loses a few calls when its server stops. The protocol has no way to say "open another socket", so the client learns of the end only by failing. Those calls were not run, and the close says so.
