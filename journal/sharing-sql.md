# Taking turns: one tenant's transactions, and all tenants' CPU

## Deferred transactions

Two promises pull apart. Readers never block writers. And a plain `BEGIN`, the default of the Go client and of Prisma,
must not fail with `SQLITE_BUSY` when it reads and then writes. At its first read, nobody knows which kind it is.

| Option | What goes wrong |
|---|---|
| Take the turn at the first write | Concurrent read-then-write transactions fail, and stock clients don't retry |
| Take it at `BEGIN` | An open reader holds up writers for 5 s, and is then rolled back |
| Repeat its reads on the new state, and go on if they agree | Not built. It can't save the common case, two updates of one balance |
| Take it at the first read, and give it up when that hurts | Chosen |

It gives the turn up after 250 ms of silence or 1 s in all, if others wait, and doesn't queue behind a writer that
stands still. Those times are judgement, not measurement. In `TestDeferredTransactionsQueue`, 100 clients that think
for 20 ms between the read and the write all commit.

## Which requests get a receipt

SQLite can say whether a statement writes only once it is prepared, and that depends on the schema. A resent
`DROP TABLE` fails to prepare, would pass for a read, and would miss its receipt. So `internal/base/sqltext` judges a
request by its text, the same way on every attempt. The VFS is the backstop: it refuses writes outside the turn.

Statements inside a transaction get no receipt, as that would cost each an fsync. At first a `COMMIT` got one only if
its transaction held the write turn. `paddock verify` found one whose writes had all failed, and whose resend got
`STREAM_EXPIRED` instead of its first answer.

## A hot tenant

One tenant's commits are serial, so its ceiling is the time from one holder of the turn to the next. A posting takes
26 µs alone, but twice that when clients queue: each waiter has to be woken, often on a core with a cold cache. Now
one goroutine runs queued requests back to back, and wakes each caller afterwards.

`BenchmarkHotTenant -cpu 8`, 192 clients, microseconds a commit, alternately, on a machine with a load of over 100:

| | Runs |
|---|---|
| Wake each waiter | 69, 67, 61, 54, 49, 57 |
| Run them back to back | 60, 51, 53, 37, 41, 45 |

CPU time for each commit stayed the same, at 61 to 77 µs.

## Long queries

A slot for every request would add a lock and a queue to the main job, which is over in 40 µs. So a request runs
freely for 2 ms, and only then needs one of the slots, which cover half of the cores and go round the tenants.

A holder may be waiting for storage, or be inside one long call. If no slot changes hands for 4 ms, a tenant that has
none goes ahead anyway. That needs no knowledge of why the holder is stuck.

With `paddock bench noisy --cores 8` on a shared machine, the neighbour's p99 was 4 to 5 ms alone, 15 ms beside 50
endless queries, 25 ms beside a flood of writes, and 39 ms beside both (one run each). We guessed that the slots were
too many. With 4, 2 and 1 of them it was 29 to 31, 24 to 25 and 26 to 29 ms, which is too little to pay for with
every tenant's reports, so they stayed. Other work was using the same cores throughout, so the target of 20 ms is
neither shown nor ruled out by these runs.

## Calls that can't be interrupted

SQLite asks whether to stop only between steps of its machine. `instr()` on two strings of a few megabytes is one
step, and quadratic: it would keep a core, and perhaps the write turn, for good. `replace`, `trim`, `LIKE` and others
are alike, so rewriting them one by one would never be finished, and a low limit on values would forbid scanned documents.

Each connection's memory is a mapping of its own. When one call has used the whole time limit, a watchdog makes that
mapping unreadable, the call's next access panics, and the connection is closed. A counter keeps this from happening
while the goroutine is outside SQLite, where it might hold a lock. Until then the call does use a core.
