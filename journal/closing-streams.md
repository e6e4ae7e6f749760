# What a closed stream takes with it

## The problem

Stock clients close the stream after each call. `execute("BEGIN")` so succeeded and did nothing, and a later `ROLLBACK` undid nothing.
After a lone `PRAGMA foreign_keys=OFF`, a `REPLACE` deleted two child rows. After a lone `CREATE TEMP TABLE a`, `DELETE FROM a` emptied the main table.
The `libsql` package closes a transaction's stream when it runs a statement that was prepared outside it, and a transaction of -5 and 5 left 5.
A reviewer (a model) found that all have one cause: the server reported success for work that the same request undid.

We had held that the server couldn't tell these from correct programs, and had mended single cases by guesses: three timers of five minutes
in the writer's memory, and a trial run of each rename. That belief was wrong. A correct client never sends a statement and a close with a transaction left open.

## A request fails if its own close would undo its work

| The request | What fails | Why just that |
|---|---|---|
| Runs SQL in an inherited transaction, and leaves it open | Its statements and its close. The transaction is lost | `libsql` drops its baton if the close succeeds, and would commit the rest |
| Begins a transaction, and leaves it open | The `BEGIN` and all after it | What came before has committed, as it would in SQLite |
| Changes a switch or makes a temporary object, with no use after it | That statement | A script that sets something and uses it is correct |

The request is read as its sender means it: with each condition evaluated as if no statement failed. Counting every statement, as the plan
for the write turn does, would let `BEGIN; INSERT; ROLLBACK if that failed` pass, which stores nothing. Judging at the close instead would
be too late for the statements' answers, and would fail `[COMMIT, close]` twice when the `COMMIT` fails.

## Notes, for the PRAGMAs that can't be refused

Prisma's `db push` and Kysely's migrator send `foreign_keys=OFF` alone, and must work. And `libsql-client-go` sends no close with any statement.

| Option | Outcome |
|---|---|
| Keep it for five minutes in the writer's memory, as before | A sleep or a failover forgot it |
| Obey it for the whole tenant | Other clients' writes would go unchecked |
| Note it at the stream's close | The Go client sends that from a goroutine when it reuses the connection, so the next statement can come first |
| Compile actions as `NO ACTION` meanwhile | Another client's `REPLACE` would silently keep rows that it meant to delete |
| Compile them as `RESTRICT` | SQLite skips that under `defer_foreign_keys`, and caches compiled actions in the schema |
| Log a note in the tenant's settings before the PRAGMA is answered, and refuse a statement when an action comes to a row | **Chosen** |

A hook before each write to a b-tree asks whether the running frame is a trigger with no name, which is how SQLite runs an action. Such a statement may have
no journal of its own, so the connection is closed, and an open transaction is lost. The record needs no write turn, so a PRAGMA never waits for a transaction.

A stream that stays open may be a pinned connection, which has its PRAGMA. Its note therefore names its sender, the baton carries that name, and the stream's next statement withdraws it.
A count in place of names would go wrong when a request is sent twice. A client that asks `get_autocommit` or uses a cursor follows its stream's state, and leaves no note at all:
otherwise someone who paused in the shell after that PRAGMA would stop the application's cascades. A lone `legacy_alter_table=ON` on an open stream gets a note too, which refuses `DROP TABLE` and `ALTER TABLE`.

**What it costs.** A tool that dies between `OFF` and `ON` leaves cascades refused until someone sends `ON`, as the error says.
Another client's lone `ON` [may end the note](#whose-on-it-is). And other lone switches from a pool of the Go client still do nothing,
as on any pool: to refuse writes after a pinned connection's `query_only=ON` would stop the tenant.

Streams that stay open, and tenants' tokens, [now follow stricter rules](keys-off.md).

## One state machine

The writer's plan, its statements and whoever refuses a request each had their own reading of a transaction, and the Go client had a fourth.
All now drive `txn.State`. The old plan knew only the first savepoint's name, and counted its namesakes within one request. So it misread
`SAVEPOINT a; SAVEPOINT b; SAVEPOINT a; ROLLBACK TO b; RELEASE a`, which would now have refused a correct script. The machine keeps the stack.

`TestPlansForeseeWhatSQLiteDoes` compares it with plain SQLite on 20,000 seeded pipelines.
The old engine and the new one also ran the same 4,000 seeded streams of up to 12 pipelines, with conditions, savepoints, concurrent transactions, refusals and changes of writer.
33,108 answers and the txids after them were the same byte for byte, batons' signatures aside. A stream was compared up to its first difference, and each of those 2,128 was one of the rules above.

The real tools then rebuilt a parent table and kept its children: drizzle-kit 0.31's `push` and `migrate`, Kysely 0.28's migrator, Prisma 6.19's `db push` on its libSQL adapter,
and goose 3.30 and Atlas 0.38's SQLite driver on `libsql-client-go`, with a pool and with one connection.
In four alternating runs of `BenchmarkSteadyPosting` on a busy machine, a posting took 69 to 84 µs of CPU before and 68 to 83 after, with one allocation each.

## What an independent tester (a model) found

Four bugs, all in the notes: [a transaction that ran again cascaded](bugs/rerun-cascades-under-lone-pragma.md), [they kept checkpoints from finishing](bugs/lone-pragmas-starve-checkpoints.md),
and [two bound statements that they shouldn't have](bugs/note-binds-the-wrong-statements.md). Nothing showed an operator that a note stood, so the tenant's description now has it.
The cursor's forecast had its own reading of whether a transaction would be open, and now asks the plan. It keeps only the step from which that is sure.

What held:

- About 110 small programs on `@libsql/client`, `libsql`, serverless and `libsql-client-go` ran here and on e346665. Each difference was a rule above.
  Of 29 PRAGMAs that programs send on connecting, only a lone `recursive_triggers=ON` now fails.
- drizzle-kit, Kysely, Knex, goose, Atlas, GORM and Prisma rebuilt a parent table and kept its children. TypeORM and better-auth made their tables and wrote to them.
- 997 rounds of `OFF`, a `REPLACE`, `ON` and a cascade ran through 37 each of moves, sleeps, forks and exports. None went wrong, and the slowest statement took 26 ms.
- Three alternating runs of `BenchmarkSteadyPosting` took 29 to 51 µs of CPU at e346665, 35 to 44 just before the state machine, 26 to 39 with it, and 31 to 42 with these fixes, at the same allocations.
  The machine was busy, so that rules out only a large slowdown.
- The tests that changed are as strict as before, or follow a rule above. One case was lost with `rename_test.go`: that a lone PRAGMA leaves a migration's rename alone. It is back.

What can't be mended, since a correct program sends the same bytes:

| Case | Considered |
|---|---|
| Another client's `ON`, with the same token, ends the note early | [See below](#whose-on-it-is) |
| A PRAGMA with other SQL after it ends silently | Every dump of `sqlite3` is such a request, and would leave a note for good |
| `transactionAsync()` of serverless lacks the connection's `OFF`, and a `REPLACE` in it cascades | A note for kept streams would cover only a transaction that comes next, and one idle connection would stop all cascades. The client's own manual says that PRAGMAs don't carry over |
| `db.Exec("BEGIN")` on a pool of `libsql-client-go` does nothing | It is the request that `db.Begin` sends, and its close races with the next statement |

## Whose ON it is

At first any lone `ON` ended every note, so an application that connected during a tool's work let the tool's `REPLACE` cascade. Now a note records its party: the admin token, one named token, or the tenant's own tokens,
which count as one because a client may renew its token between `OFF` and `ON`. An `ON` ends only its party's notes. One from a client that keeps its stream ends none, since such a client leaves none.
The admin token ends any, since a note can outlast a dead tool's token. A note still binds every client, so to take one client for two costs only refusals.

Within one party the rest can't be closed. Each cell here is a request `[execute, close]` with no baton, the same token and the same library, and may come through one connection of a gateway:

| Request | First history | Second history |
|---|---|---|
| `PRAGMA foreign_keys=OFF` | The tool begins | The tool begins |
| `PRAGMA foreign_keys=ON` | The application connects | The tool ends |
| `DELETE FROM p WHERE id = 2`, or a `REPLACE` | The tool, which needs the children kept | The application, which needs them deleted |

The bytes are identical. Only a refusal is safe in the first, and in the second that would refuse the application's cascades after every migration, for good.

| Also considered | Why not |
|---|---|
| Count `OFF`s and `ON`s | Both histories have one of each |
| Keep refusing for a while after the `ON` | The application fails after every migration, and a slower tool still loses rows |
| End a note only after the schema has changed | A tool with nothing to do sends `OFF` and then `ON`, and would leave its note for good |
| Go by the connection, the address or the user agent | Pools and gateways give one client several, and several clients one |
| Go by whether the close comes in the same request | It parts only a Go pool from other libraries, and a tool mostly uses its application's |

An independent tester (a model) then ran drizzle-kit's `push` and `migrate`, Prisma, Kysely, goose and Atlas again, each with a tenant's token, a named one and the admin token. All kept the children, and left no note.

## A lead that was no bug

`PRAGMA recursive_triggers=256` turns the switch on here, and off in `sqlite3` 3.40. Paddock has SQLite read the argument, and the shell of SQLite 3.55 turns it on too.
