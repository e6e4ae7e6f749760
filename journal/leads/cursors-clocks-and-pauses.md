# Cursors, clients' clocks and pauses, and the order of migrations' files

From an independent tester (a model). It found two ways past `--memory` ([at the writer](../bugs/cursors-pass-memory.md), [at a forwarder](../bugs/forwarded-cursors-pass-memory.md)), migrations [out of order](../bugs/glob-runs-ten-before-two.md)
or [left out](../bugs/nested-folder-is-skipped.md), and needless failures: of [a cursor](../bugs/cursor-hits-result-limit.md), [a paused client](../bugs/paused-client-cuts-its-cursor.md), [a woken proxy](../bugs/woken-proxy-opens-transactions.md),
[a wrong clock](../bugs/fast-clock-fails-nested-transactions.md) and [a `sql.Conn`](../bugs/failed-commit-ends-conn.md).

## What held

| Tried | |
|---|---|
| Over 11,000 acknowledged writes of the Go client, its driver, `libsql-client-go`, `@libsql/client`, Drizzle and `@tursodatabase/serverless`, by workers, proxies and `retryingFetch`. About 110 faults: kills, stops, pauses, cuts, moves, sleeps, paused and killed proxies, clients paused for up to 65 s, revoked and expired tokens. Clocks jumped by up to 400 days | None was lost, doubled or split, and none that failed was applied |
| 660 cursors of 10 MB beside 5,000 commits and 61 faults, 35 of them after slow proofs, through every worker and the proxy | 512 were whole, of one commit, fresh and with the right txid. The rest failed visibly |
| A token that expires while its request's body travels | 401 |
| A cursor that outlasts `--idle-after`; a proxy paused for 10 s under one | Whole |

## Leads

- By reading: a cursor that waited long for its writer has as little as 250 ms for each later proof.
- Not tried: a proxy with a wrong clock, a pause of over 10 minutes, links with real delay (the machine has no `netem`), TLS, Prisma and Kysely.
