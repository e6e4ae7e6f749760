# The product's size, and its words

A design review of 0.5.0 (by a model) counted 136,390 lines of Go, without tests, `lab` and the generated SQLite. It estimated that better structure would bring that to 124,000.
The restructuring gave requests, open tenants and stored records one owner each, but the product grew to about 140,000 lines. **The aim was missed by 16,000.**

```sh
git ls-files 'internal/*.go' 'cmd/*.go' 'client/*.go' 'api/*.go' | grep -v '_test\.go$\|/lab/\|sqlite/core/' | xargs cat | wc -l
```

## Where the lines are

| Area | 0.5.0 | After the restructuring |
|---|---|---|
| SQL: the engine, conversion and SQL text | 18,209 | 19,738 |
| An open tenant, receipts and admission | 13,300 | 13,675 |
| Stores and storage | 11,150 | 12,555 |
| Connections | 12,697 | 12,378 |
| The front | 10,107 | 10,206 |
| Pages, records and replay | 9,040 | 9,770 |
| Commands and deployment | 9,092 | 9,433 |
| Backups and restores | 8,875 | 8,892 |
| Cluster, health and placement | 9,947 | 8,875 |
| Clients, the API and the proxy | 8,252 | 8,432 |
| Replication | 8,243 | 8,222 |
| Feeds, replicas and queries across tenants | 6,407 | 6,285 |
| Migrations | 5,985 | 5,977 |
| The rest of `base` | 3,156 | 3,478 |
| Test support | 1,930 | 2,072 |
| All | 136,390 | 139,988 |

Much of the change in two rows is one move: the checks for old copies went from the cluster to storage. Of all the lines, 105,500 are code, 14,500 are blank, 10,300 are comments and 9,600 are imports.
Each new package or file pays for its own imports and names, so splitting a type adds lines. The same round also fixed bugs, and this count doesn't tell their lines apart.

## The search for lines to remove

| Looked for | How | Found | Lines |
|---|---|---|---|
| Hand-written concurrency | Every wait group, error group, single flight and signal | 47 fan-outs, 7 waits for a shared call and 26 signals, which now use `base/parallel` | −204, after its own 97 |
| Small helpers written twice | Functions of one name in several packages | Quoting SQL, folding a name's case, a word's bytes, and a template's name. Each now has one home, whose import costs more than the copies did | +12 |
| Copied logic | A detector of repeated runs of six lines, on the product without its imports; and a comparison of all functions' syntax trees | 15 pairs, none the same to the letter. The similar functions were the fan-outs, and the commands' set-up | 0 |
| Dead code | `deadcode`, and the type checker's uses of every function, field and constant | One method. About ten more functions serve only tests, and moving those saves nothing | −3 |
| Code for running beside 0.4.0 or earlier | Every mention of an earlier release | Nearly all read what was stored, or keep an early release from starting on upgraded storage. The gates of levels 1 and 2 had already gone | 0 |

With a few lines that longer names took, that is 185 fewer. Nothing was moved out of the count.

Two look-alikes stay apart. The two readers of SQLite's varints give different results for a truncated one, so joining them would change what their callers see. A fan-out that starts calls as it walks a listing keeps its error group, which reads better than a slice would.

## What 124,000 would take

The wrong guess was that the size came from repetition, or from code for old releases. It comes from features, and from the cases that each must refuse or survive.

The end of level 3 won't do it. It has 13 gates, and the readers behind them stay for ever, so expect a few hundred lines. That is an estimate.
Another 3,000 could leave the count without leaving the repository: 2,072 of test support, and 991 of the commands for benchmarks and the verifier.

The rest would have to be features. These counts are of each one's own packages and files, so its hooks elsewhere would add some.

| Feature | Lines | Users would lose |
|---|---|---|
| Backups and restores, with their commands | 10,300 | Recovery from a lost region, or from a mistake older than the retention |
| The stores, and the proofs of disks | 8,700 | Running without S3 |
| Migrations, with their commands | 7,600 | One schema change for all tenants |
| Our own event loop, HTTP, WebSocket and shared connections | 6,500 | [CPU for each request](one-loop.md). A library's adapter would take back some of the lines |
| Change feeds and embedded replicas | 4,800 | Following a tenant's rows, and local reads |
| Checking imports, and repairing indexes | 2,200 | Right answers from a file that another SQLite wrote |
| `ALTER COLUMN` | 2,000 | The schema tools that send it |
| Queries and fixes across tenants | 1,700 | Those |
| The checks for old copies of storage | 1,600 | A promise |

So 124,000 means two of the first three, or one of them and most of the small ones. None is worth that. A better aim is that a fix removes as much as it adds.

## The words

Most packages had a metaphor of their own, and some words meant four or five things. These were renamed in identifiers, comments and the internals. Older entries of this journal keep the old words, and so do names in JSON, metrics and stored formats.

| In | Was | Is |
|---|---|---|
| `cluster` | warrant, pledge, roster | permit, nonce, node table |
| The stores | sitting, inquest, convoy, depot, entrance, door, parcel | incarnation, log check, read batch, read queue, limiter, call guard, pending file |
| Routing and health | go-between, courier, guest, lookout, standing, stranger | relay, forwarder, forwarded call, monitor, fitness, outsider |
| Replication | lineup, logbook, plea, errand, census, hasty | lease state, shared log, round wait, follow-up, status count, `skippedLate` |
| Connections | standing, vigil, sighting, prelude, winding, carrier, errand, escort | lease info, verdict timer, origin hint, early part, stop state, request socket, client call, memory holder |
| The engine | leash, shelf, footing, standing, errand, leeway, ground, census | kill switch, idle list, assumption, compatibility, fleet job, overtaking budget, basis, orphan table |
| An open tenant | envoy, party, bell, teller | first waiter, turn group, broadcast, notifier |
| Migrations | mark, sighting, foresight, census | version tag, open progress, preview, progress count |
| Feeds | shelf, sheet, atlas, mark | census reader, chunk, page map, page flag |
| Backups | roll, hearing, haul, wanting | tip list, round result, fetch result, backlog |
| The audit log | diary, shelf | backlog file, shard |
| Others | mender, sightings, shelf, detour, shift, post, keeper | rewriter, recent tenants, free list, bypass, batch run, placed node, memory governor |

One digest of `TestTheOldestLevelKeepsItsForms` changed, that of `mux.Answer`, since a field's name seeds its made-up value. Seeded with the old name, the new code gives the old digest.

Some remain. *Amnesia* is the field's word for a node that has lost its state. *Mark* is mostly a high-water mark now, but is also a baton's first byte, and a tool's comment in a migration's file.
*Held*, *level*, *group* and *drain* have two or three senses that users see. The stores still take *seats* and keep *minutes*, and backups still have *tips*, *debts* and *asides*.
