# Clients that retry

## The problem

Concurrent transactions carry several times what the write turn does, but they can end in a conflict, and their rowids have gaps. So they can't be the default, and were a tenant's setting.
But whether a conflict is handled is a fact about the application's code, which an operator can't see. And with the setting, a quiet tenant pays for conflicts and gaps too.

## Who declares it

| Option | Why not, or why |
|---|---|
| The wrapper `transaction` marks the requests that are made inside it | ORMs send their own `BEGIN`, so the mark would have to follow the asynchronous context. Another transaction that began inside the function would inherit it. That is a guess |
| A claim in the token | It would serve any client, but a token is shared by code that retries and code that doesn't, and its holder didn't write either |
| **An option of the client, sent as a field of the body** | Whoever wraps the transactions also makes the client. The field passes the proxy and forwarding workers as it is, and earlier releases skip it |

The Go client sends the field only from `Transact`, which is the one call that retries.

## When a tenant is contended

The status already names tenants whose transactions have lately waited for the turn. That can't decide this: once they are concurrent they stop waiting, so it would switch back and forth.

So each `BEGIN` looks at the present. It is concurrent if a request is already waiting for the turn, or if a concurrent transaction is open. One holder with no queue is no contention, since to wait for it is quicker than to run everything twice.
The rule has no threshold and no timer. A tenant goes back to the turn as soon as a `BEGIN` finds nothing open.

## What it gains

These are two runs of 3 s each, of `bench app --cores 8 --zones 1ms --tenants 1 --clients 16`, with a generator that was patched to send the field. Tests kept the machine's other cores busy, so trust only the ratios. Loans were on.

| ORM transactions on one tenant | By default | Declared | With the tenant's setting |
|---|---|---|---|
| p50 in ms, at 50 a second | 11.4, 11.6 | 10.2, 13.2 | 16.0, 20.2 |
| p50 in ms, at 150 a second | Overloaded: 795, 1,081 | 16.1, 19.5 | 14.7, 18.2 |
| p50 in ms, at 500 a second | Not run | 18.2, 20.5 | 15.5, 16.9 |
| A second, flat out | 98, 119 | 721, 939 | 769, 1,004 |

So a quiet tenant keeps its loans, which the setting would lose, and a busy one gets nearly all that the setting gives. In between, where both kinds of transaction mix, about one in twenty met a conflict. With the setting none did.

## The wrappers

`transaction` must never run a function again that has sent a `COMMIT` of its own, so it has to see each ORM's statements. Drizzle exposes the client's transaction, and Kysely its connection. Prisma hides both, but only its raw calls take SQL.
Prisma's adapter also drops the code of the client's error, and keeps its message, which begins with that code. The wrapper reads only that beginning, since the rest can quote the application's values.
The tests run the real Drizzle, Kysely and Prisma against a cluster, from `e2e/testdata/tools`, so that nobody has to install Prisma to build the package.
