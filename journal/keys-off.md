# An accepted foreign_keys=OFF holds, or cascades fail

## The problem

[The notes](closing-streams.md) guessed which clients would keep their streams, and left no note for those. Three real clients proved the guess wrong, and lost rows. And any application's `ON` ended a note that a tenant's token had left.

## The rules

| The `OFF` | What happens | What ends the note, beside [an operator](bugs/admin-application-ends-tools-note.md) |
|---|---|---|
| Outlives its request, from a client that asks how its stream stands | A note, which allows no `DROP TABLE` | An `ON` on that stream, the end of a dump that came whole with it into an empty tenant, a request that ends a transaction and closes, or [the application's own close](bugs/closed-connection-leaves-cascades-refused.md) |
| Comes alone from any other client, with a named token or the admin token | A note | An `ON` on that stream, or a lone one with that token |
| The same, with a tenant's token | It is refused. In case that is ignored, a note binds the tenant's tokens | A lone `ON` with any of those, or one that ends a named token's note |
| Comes inside a transaction | Cascades fail in the rest of it | |

The guess remains, but it now chooses only between a note and a refusal. A tenant's token leaves a kept stream's note in the name of no token, so no format changed, and 0.4.0 lets no application end it either.
Nothing waits for a level, since these rules only refuse.

| Also considered | Why not |
|---|---|
| Withdraw a note when its stream is closed | `libsql` and the pools close streams that their applications still count on. Only our own `Session.Close` is surely deliberate, so it sends `ON` itself |
| End an earlier request's note at a dump's `COMMIT` | [An application's first schema has the same bytes](bugs/first-schema-ends-keys-off-note.md) |
| Accept a tenant's lone `OFF`, and let only the admin token end it | Each migration would succeed, and leave the application's cascades refused |
| Refuse every `OFF` with a tenant's token | The shell couldn't load a dump, and correct programs on kept streams would fail |
| Accept a tenant's `OFF` while the schema has no cascading key | The tool may add one, and it would work in development and fail later |
| Refuse an `OFF` inside a transaction | Generated migrations have one there, and most never cascade |

## What it costs

Tools need a named token. While one connection has keys off, other clients' cascades fail. If it never sends `ON`, they fail until an operator does.

Prisma 6.19's `db push`, Kysely 0.28's migrator, drizzle-kit 0.31's `push` and `migrate`, goose 3.30 and Atlas 0.38 (with a pool and with one connection), `pragma()` of `libsql`, and `migrate()` on an embedded replica each rebuilt a parent table with a named token.
All kept the children, and left no note. With a tenant's token drizzle-kit did too, and Prisma, Kysely, goose, Atlas and `libsql` were refused before they had changed the table.
That trial came before [the rules were mended](bugs/finished-script-leaves-cascades-refused.md). Since then a `DROP TABLE` after `pragma()` of `libsql` is refused, as in 0.4.0.

Two ways remain: [a shared named token](bugs/shared-named-token-ends-note.md), and [an `OFF` with other SQL behind it on a stream that ends](bugs/pragma-ends-with-its-request.md).
