# In a transaction, `Paddock-Txid` names a commit that the read doesn't reflect

Status: fixed
Area: transactions
Severity: wrong

Found by an independent tester (a model), from an earlier lead. docs/reference/api.md called the header "the tenant's last commit that the
answer reflects", and docs/tenants/data.md offers it as the point for a fork, an export or a restore.

## Steps

1. On one stream, send `BEGIN TRANSACTION READONLY` and a query. The tenant is at txid 1, with `v = 1`.
2. On another, commit `UPDATE t SET v = 2`.
3. On the first, send `SELECT v FROM t`. It rightly gets 1, with `Paddock-Txid: 2`.
4. Fork at txid 2. The fork has `v = 2`.

So a report that keeps its last header, to reproduce its figures later, gets other figures. In the control, without step 2, the header is 1 and the fork agrees.
Reads outside a transaction agreed with their forks in [every recorded history](../trials/histories.md#recorded-histories-with-many-tenants-and-small-caches).

## Cause

An answer had one txid for two jobs: the commit that it must wait for, and the one that it names. That was the tenant's latest, unless the request took a new snapshot.
A repeated answer named the latest too, even when only a worker had resent the request, through a failover.

## Fix

The wait is as before. The header is the txid of the pages that the request was last on, of its own record, or of the first answer that it repeats.
Receipts of clients' keys had their txid in storage already. Those of workers' keys get it in version 3 of the book. One that 0.2.0 stored lives a minute, and names the latest.

0.2.0 promised both that the header is exact and that it never goes down. After step 2 a client has seen 2, and step 3 must show 1, so no header keeps both for single requests.

| Option | |
|---|---|
| Keep the latest, and say so in the manual | Tried first. A restore at the header silently brings back other data |
| Leave the header out when it would go down | Both hold, vacuously. But 0.2.0's Go client and proxy read that as txid 0 |
| Refuse the read | Ends every report on a busy tenant |
| **Be exact, and rise from transaction to transaction** | Chosen. That is the order in which they are serialized. A client that does one thing at a time never sees it go down |

**Cost.** A program that compares the headers of overlapping transactions, or of a late resend, must keep the highest itself, as the Go client does.
A streamed cursor's header leaves with its first part, so it can't name a later transaction of the same cursor.

## Tests

`TestATransactionsAnswersNameItsSnapshot` and `TestARepeatedAnswerNamesItsOwnCommit` in `worker/tenant`. Three tests of the engine required the old txid, and now require both the old wait and the exact name.
The verifier now judges a snapshot's or a repeat's txid as of the first request, and every other as before. It also checks a new promise: one txid names one state of a book, and a repeat or a second read has the first's.

That check was at first too strict under `--concurrent`. There a hot statement moves its transaction to the latest pages, and rightly names those, as
`TestATransactionThatCatchesUpForAHotStatementShowsAndNamesTheLatest` shows. Such a read may now have a later txid, which must still name the state that it saw.

**Checked** by an independent tester (a model), who wrote none of it. The engine's three tests are as strict. The verifier wasn't: it passed a txid that went down within one deferred or concurrent transaction,
and judged as of the first request both a deferred writer that has the turn and a retry after a plain refusal. It now catches those, and its checks of txids raised no alarm in four runs with faults, of 158,000 requests.
