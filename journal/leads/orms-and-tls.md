# ORMs' own tools, TLS, a proxy's clock, the shell and the dashboard

An independent tester (a model) followed the manual from a fresh clone, and then ran the ORMs' own tools. It found:

- A quoted name of a missing column is read as text, so a migration by drizzle-kit overwrites a renamed column with its name. libSQL on a file refuses it.
- `prisma db push`, and a rebuild in Kysely's migrator, empty child tables: their `PRAGMA foreign_keys=OFF` ends with its stream.
- One worker's expired certificate fails requests that the others would serve.
- Small faults of the shell with CR line ends and in `.schema`, of `verify` with several URLs, and of `dev` with TLS.

## What held

| Tried | Result |
|---|---|
| The quick start, the JavaScript example, and the examples of docs/applications/go-client.md | They work as written |
| 23,162 operations of Prisma 7.10 and Kysely 0.28 over TLS, by proxies, `retryingFetch` and workers. 130 events: kills, stops, pauses, moves, sleeps, 17 migrations, and jumps of a proxy's clock | None was lost, doubled, split or stale, and none that was refused applied. The checker caught a planted loss and a planted half |
| 2,572 keys over 13 minutes through the proxy, most of them stamped by the client | 1,831 resends got the first answer or, from 10 minutes on, a refusal. None ran twice |
| 128 random changes of schema by drizzle-kit, through `migrate` of the client and of Paddock, against libSQL | They differ only as documented: a new default changes no row |
| `prisma migrate deploy` (6.16), and Kysely's migrator up and down | They work |
| TLS: hang-ups, 400 stalled handshakes, an export and import of 60 MB through the proxy, renewals | Nothing wrong |
| 34 variants of a script and a list of hosts; the prompt across a failover | Nothing wrong but the above |
| The dashboard in Chromium, with workers, stores and coordinators killed | It was right, or said that it was out of date |

The proxy's wrong clock came from a patched build, which shifted only its stamps.

## Leads

- A proxy whose clock is wrong, and not yet corrected, gives `KEY_EXPIRED` if its first write meets a paused writer (6 of 6). Nothing applied.
- One single write through the proxy got 429, and a few transactions did. Each was among a run's first requests, when 16 Prisma clients started in one process. That may have stalled open transactions; it wasn't traced.
- Prisma reports a broken constraint as P2039, not P2002 or P2003. Its client passes on no extended code over HTTP, so the manual could say so.
- After a stream with temporary tables expires, the prompt answers every statement with "the session or transaction has ended".
- With `database/sql`, `$2 || $1` takes its arguments in the order of appearance, as SQLite does. Code from other drivers may expect their numbers.
- By reading: a proxy that is 23 hours ahead keeps its receipts for so long, which may fill a hot tenant's 8 GiB.
- By reading: DB Browser's dumps open with `BEGIN TRANSACTION` and say `IF NOT EXISTS`, so they should load into a migrated tenant.
- Untried: cut links under the ORMs, and Prisma 7's migrations, whose engine isn't on npm.
