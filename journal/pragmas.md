# No PRAGMA outlasts its request

## The problem

Clients replace their streams unnoticed, so a `foreign_keys=OFF` could be gone by the next call, and a rebuild then deleted child rows. [Notes](closing-streams.md) in the tenant's settings, and [guesses about which clients keep their streams](keys-off.md), stood in for it.
They caused 42 bugs, 21 of them losses, and five were still open: three in which a note ended too early, and two in which it never ended.

## The rule

A request that changes a switch must put it back. Otherwise that PRAGMA and the rest of the request fail. Two declarations lift that, and nothing is guessed:

| Declaration | What it allows | Why that is safe |
|---|---|---|
| `"pinned": true` in the request | Any switch may stay | The client fails rather than replace its stream, and the baton carries the switch |
| A schema tool's token | Keys may stay off | The token is always taken to have turned them off: `DROP TABLE` keeps the children, and a cascade fails unless its own request says `ON` |

So the tenant remembers nothing, and no client's PRAGMA binds another. It costs a last line in a dump that is sent as a script, a new token for each tool, and PRAGMAs that last on a `sql.Conn`.

| Also considered | Why not |
|---|---|
| Exempt dumps | [An application's first schema has the same bytes](bugs/first-schema-ends-keys-off-note.md) |
| Turn keys off for all of a tool's token | Its inserts would go unchecked, and a statement that was meant to cascade would silently leave orphans |
| Know the shell and the `Session` of 0.5.0 by their bytes, and exempt them | The `database/sql` driver of 0.5.0 sends the same bytes, and may replace its stream |
| Ignore the notes that exist | A tool whose `OFF` a writer of 0.5.0 took would cascade after a move |
| Let the tool's own `ON` end such a note | [An application with the same token sends the same](bugs/shared-named-token-ends-note.md). Only the operator's PRAGMA clears one |

A reviewer (a model) then found two ways in which keys stayed off. An `ON` inside the request's transaction, where it does nothing, had counted as putting them back. It no longer does.
And a script may fail before its `ON`. To turn keys on then would let a program cascade that sends only the rest, so they stay off on that stream, as in SQLite. Our driver's pool closes such a connection.

## Beside release 0.5.0

A writer of 0.5.0 counts on a note, and ours leaves none. So a tool's token must never run there. Our first plan was to make such tokens only at level 4.
But then no tool could rebuild a table between the first upgraded worker and `upgrade finish`, which may be days. So the token exists at level 3, in forms that 0.5.0 refuses:

| Where 0.5.0 meets it | Form | What 0.5.0 does |
|---|---|---|
| A tenant's token | The claim `"a": "rebuild"`, in place of `"rw"` | 401. It would ignore a further claim |
| A named token | The scope `rebuild`, stored without `sql` | 403 |
| A request that our worker forwards | A negative expiry | 401, as for a token that has expired. It relays the number unchanged |

We tried two other forms of the forwarded request on paper. A new version would fail the call between the workers, with an unknown outcome. A value that 0.5.0 reads as "read-only" would answer the resend of a committed write with an error.

A pinned stream's switches are in its baton, which both releases read. The Go client still ends its notes when a `Session` closes, since a writer of 0.5.0 keeps them.

## A pool's lone BEGIN

`database/sql` tells a driver only afterwards whether a connection was the pool's. So our driver fails any call that leaves a transaction open outside `BeginTx`.

We had held that nothing could be done for `libsql-client-go`. A reviewer (a model) noticed that its connection sends back the highest `replication_index` that it has seen, even after the pool has dropped its baton.
Paddock gives an odd index when a stream's first call leaves a transaction or a temporary table, and an even one at the next success. A request with an odd index and no baton is refused. Other clients ignore the field.
If a writer of 0.5.0, or a refusal, answers the only later call, the index stays odd, and one correct call then fails without running.
