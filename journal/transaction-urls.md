# A URL for each transaction, and who may say that it was rolled back

Two bugs had one root: only the baton named a transaction, and only the baton recorded its loss.
[A client that drops it](bugs/dropped-baton-commits-half.md) committed the rest statement by statement, and [one that resent an older one](bugs/old-baton-revives-transaction.md)
committed what it had been told was rolled back.

## What the clients do with `base_url`

| Client | Version | Takes it as | Keeps it when it drops the baton |
|---|---|---|---|
| `@tursodatabase/serverless` 1.4.1 | 3 | A string, to which it appends `/v3/cursor` for `fetch` | Yes |
| `libsql` 0.5.29 | 3 | It followed an absolute URL in the tests | It keeps the baton |
| `@libsql/client` 0.18.0 | 2 | The base of `new URL` | It keeps the baton |
| `libsql-client-go` | 2 | The connection's URL from then on | It keeps the baton |

So no relative form works: Node's `fetch` refuses one, and the first client never combines it with its own URL. A null leaves the last one in force, so the end of a
transaction needs an absolute URL too. Version 2 gets none, since its clients don't need one.

## Knowing the client's URL

| Option | Outcome |
|---|---|
| `Host`, with `https` unless that is our own address. An independent tester (a model) prototyped this | By default nginx sends our own address as `Host`, so a TLS client would be sent to `http://127.0.0.1:7400` with its token |
| `Host` and `X-Forwarded-Proto` | The usual `Host $host` drops the port. And a gateway that strips a prefix sends just what one with no prefix does, so the token would go to another application on that host |
| Also demand `X-Forwarded-Prefix` | A gateway with no prefix doesn't send it, and an inner gateway knows only its own part |
| Let the client prove a guess, by a redirect | A wrong guess fails the request, and has already sent its body there |
| Let the worker try the guess | It would call any address that a `Host` names, and see it otherwise than the client does |
| Refuse version 3's transactions where the URL is unknown | Never wrong, but it stops every working application behind a load balancer at the upgrade, those on `libsql` too |
| Name a URL only when told, or when the connection is plainly direct: built first | Nothing broke. But behind any gateway, published port or service, half a transaction still committed until somebody read a warning and set a flag |
| Tell the one client by its framing, work its URL out from the request, and refuse its `BEGIN` where that shows none: **chosen** | No transaction of that client is left without a URL. Other clients get no URL that isn't sure, and no refusal |

An independent tester (a model) built the last. Two things that the first design had missed made it possible:

- **The body tells the clients apart.** All of that client's requests end with the same probe of `autocommit`. So do those of `libsql`, but they begin otherwise (`"condition":null`).
  The objections above all assumed that every client of version 3 would bear a wrong guess or a refusal.
- **Node.js shows its scheme.** It sends `Accept-Encoding: br, gzip, deflate` over https, and `gzip, deflate` over http. That tells a tunnel that ends TLS from a published port,
  though neither adds a header. It also shows up a gateway that ends TLS, passes on `Connection: keep-alive` and names our own address, whose clients were sent to that address over http.
  Without this sign or a gateway's word, only the server's own address is taken for http.

A gateway's `Host` is not believed if it has our own address or port, or has neither a dot nor a port, as nginx's name for an upstream does.
Paths are now taken with any prefix before `/db/`, which needs no flag and less code than the flag's prefix did.

**What can't be covered.** A gateway that keeps the host and silently strips a prefix or a port sends the same bytes as one whose clients use neither. Both must get the same answer: a URL, or a refusal.
A refusal would stop the commonest set-up of all, so both get the URL. Where it is wrong, the transaction's next request fails, and nothing commits. The price is that this request, with its token, goes to another
path or port of the same host, by the same scheme. A relative redirect can't find the prefix, since the gateway strips it again and Node.js sends no `Referer`.
Likewise, a gateway without TLS that passes on `keep-alive`, names our own address and adds no header is taken for a client, and its clients are sent past it.

Only a request that *means* to leave a transaction open is refused. A script that fails between its `BEGIN` and its `COMMIT` leaves one open too, with no URL.
Refusing those would stop every migration, and the application has had an error for the whole script. The guarantees list it.

The header takes the whole request's URL because every gateway has that at hand, whatever it rewrites. `retryingFetch` needs it too. It sends requests straight to the writer,
which would otherwise have moved the application to the writer's address for good.

## What the URL holds

The prototype put the baton there. A baton carries up to 8 KiB of stored SQL and the last rowid in the clear, can pass the limit on headers, and with any token of the tenant lets its holder
go on with the transaction. A bare `/tx/` would do to refuse statements. But the client's own retry would then wait 5 s behind its dead transaction, and a `COMMIT` that was
still on its way could apply after the `ROLLBACK` had succeeded. So the URL has the stream's random id, which ends the stream and does nothing else.

That name also ends each baton in a transaction. The proxy has no secret and may have a long answer on its disk, and so needs only the answer's last bytes to rewrite it.

A request with no baton at such a URL is given the unsigned baton `!/NAME` as it is read. From there on it takes paths that existed: the proxy forwards it, the writer refuses it after
ending that stream, and `hrana.Abort` answers until `ROLLBACK`. Giving it a signed, lost baton was the first idea. But the writer would then say "rolled back", and what was lost may be the answer to a `COMMIT`.

## Who says "rolled back"

A worker that refuses a request now asks the writer first. The baton's signature authorises that, since a bad token is one reason to refuse, and the worker checks it before it calls anybody.

- The writer rolls back only if no request has run on that baton. A paused worker may refuse a request long after another has delivered it, and must not end a healthy transaction.
- A stream that is gone is not confirmed, since it may have committed.
- The wait is 400 ms. A second, as first proposed, would break the promise of 10 s for a request that has been held for 9.
- `KEY_EXPIRED` asks for nothing, since our clients then send the same body with a new key.
- The proxy never asks, and never claims it. It refuses mostly because no worker answers.

Without a confirmation the code is still `STREAM_EXPIRED`, and the message says only that the transaction can't go on. That is true of the baton in the answer.
A `ROLLBACK` still succeeds without the writer, for the reason in [Refusals](refusals.md).

## What an independent tester (a model) tried

- A baton dropped during a move, and with the writer paused until a failover: nothing committed, and `ROLLBACK` freed the connection. On 0.3.0 both committed half.
- `libsql` keeps its baton after a 502, a cut connection and a lost answer, so it needs no URL.
- A refusal that the writer hasn't confirmed leaves the earlier baton alive. That stays: the message claims nothing, and no stock client that has read the answer sends that baton again.
- The tests of URLs, rollbacks, values and times each fail on the code before their fix.
- The changed tests of paths follow the deliberate refusal of `/db/v2/pipeline`, and are as strict. `FuzzSQLPath` had lost its check of what follows the tenant, and has it back.

A second tester (a model) ran serverless and `@libsql/client` on Node.js 20, Bun 1.5, Deno 2.8 and Chromium 156: directly, through TCP and TLS tunnels, and through gateways that keep and that replace `Host`.
`@libsql/client` was never refused or redirected, and no half of a transaction committed. But [Deno was refused when direct](bugs/deno-is-taken-for-a-gateway.md), [a local tunnel led out of https](bugs/loopback-tunnel-is-taken-for-http.md),
and [a prefix could hide another tenant](bugs/prefix-hides-another-tenant.md). One case remains for runtimes other than Node.js: a gateway that ends TLS, names our own address, adds no header and keeps the client's framing
sends the same bytes as a direct client, which is then sent past it over http.
