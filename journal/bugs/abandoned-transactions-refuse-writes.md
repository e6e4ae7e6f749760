# Abandoned transactions hold up a tenant's writes

Status: limit
Area: transactions
Severity: outage

- Symptom: An interactive transaction gets 429 at its start
- Trigger: It queued among over a dozen whose clients have vanished
- Remedy: Send it again, send it as one batch, or declare a patience that is 6 s longer than theirs

Developers (models) saw it in runs of the verifier, where a killed worker's clients left transactions open: seed 922485829 gave two 429s.

The writer can't tell a vanished client from a slow one. The first such transaction keeps the write turn for 5 s, the second for 1 s, and later ones for less. Shortening those
waits [helped](../promises.md), but behind more than about ten a write's 9 s run out.

**Partly fixed.** When one is rolled back, the requests that leave no transaction open now go first, so they wait 5 s however many there are. From the second on, the other requests go newest first,
since those of a client that has died all came before its death. So a transaction that begins after them waits 6 s. It costs the order of arrival, only then. `TestNoNumberOfAbandonedTransactionsRefusesLaterWrites` shows it.
`TestAWriteOutlastsManyAbandonedTransactions` now expects its single write after 5 s, and a transaction after the 7.25 s that the write took.

**What is left.** An interactive transaction that queued in the midst of them, with over a dozen after it, still gets 429, and nothing of it is applied. The writer learns that a client is gone only by giving it the turn and waiting.
A shorter wait than 250 ms would end the transactions of distant clients.

**Why it stays open.** A client that reads its answer and vanishes looks like a distant one until its 250 ms are over, so at most about 13 can be tried after the first two. Whatever the order, the live one may come later than that.
Only answering without the turn escapes this. A developer (a model) worked three such ways out on paper, and built none, since each trades a clean refusal for something worse:

| Way | Why not |
|---|---|
| Answer a lone `BEGIN IMMEDIATE`, and take the turn at its next request | Others could commit inside it, so it would be no lock. A keyed transaction relies on that lock. And stock clients send their first statement with the `BEGIN` |
| Run it as a concurrent transaction | Vanished clients would leave gaps in the rowids of a tenant that never chose that |
| Run it, undo it, and run it again at its next request | Of several live ones, all but the first could then be lost, where they now wait and succeed. The vanished would fill the tenant's 256 streams |

A second developer (a model) looked for a sign of a vanished client other than its silence, and found none. A closed connection is no sign, since a baton works on any connection, and through any worker.

**No order of admission can mend it.** A third developer (a model) looked again when [all work got its ranks](../order.md). A client that hangs up while it queues already costs nothing, since a new stream whose baton
would reach nobody is dropped. What remains is clients that take their answer and fall silent. Until then each sends the same bytes as a live one, so for any rule of ordering, some arrival puts the live one last.
Each before it must hold the lock for as long as a live client may be silent. So N of them cost N times that silence, and 9 s hold at most 36 at 250 ms, even if the first lost its 5 s. The case has 61.

The expected failure [`abandoned_transactions_refuse_writes.py`](../../openbugs/cases/abandoned_transactions_refuse_writes.py) shows it.

**Checked** by a developer who did not write the change (a model). From reading, the test is stricter: both times are exact, and the old one is still required.

**The argument was checked** by one more developer (a model), on paper, and holds. A lock that has been granted can be taken back only by failing its holder, and a silent holder may be alive. So either the waiting transaction is refused, or a distant one is ended.

## Two fixes that were built, and taken out

Another developer (a model) built the two best ideas, and each made the case pass. A harder form of it showed their price. There each transaction counts a table's rows and inserts one,
and three live clients queue among 61 that vanish.

| Build | Live clients that answer at once | Those that take 100 ms | Rowids of the committed rows |
|---|---|---|---|
| As it is | Three get 429 | The same | |
| A transaction whose wait runs out begins as a concurrent one | One commits, and two get `SQLITE_BUSY` at their `COMMIT` | The same | 13, or 14, in an empty table |
| The allowed silence goes on halving, down to 20 ms | All commit | All three get `STREAM_EXPIRED` | 1, 2, 3 |

The first leaves gaps in the numbers of a tenant that never chose concurrent transactions, and makes `BEGIN IMMEDIATE` no lock. The second ends any live transaction that does a little work between two statements,
including one that comes after all the abandoned ones and succeeds today. It would also break the stated least silence of 250 ms. Both are worse than a refusal before anything has run.

That refusal breaks no promise: it comes within 10 s, says that nothing was applied, and is among [the stated limits](../../docs/internals/promises.md#where-availability-ends). Only a transaction of one request is promised no error.

## Why it is a limit

A further developer (a model) found no flaw in the argument either, and no new way. Within 9 s, any server must refuse the waiting transaction, fail a live one, or let others commit inside a lock.
What has changed is that a client can now choose the fourth way, and [wait longer](../../docs/applications/sql.md#letting-reports-wait). Those around it give up after their own 9 s, so a patience of 15 s outlasts any number of them.
`TestAPatientTransactionOutwaitsAnyNumberOfAbandonedOnesAroundIt` shows that with 199.

An independent reviewer (a model) agreed that it is a limit, and its case stays. But a patience helps only by being longer than that of the others. If all 200 have 15 s, as with one token for the whole application, the live one in their midst still gets 429.
With five minutes each, it began after 48 s. That review also found [a bug beside it](patient-abandoned-transactions-swamp-tenant.md).

## The proof, in short

One more developer (a model) was asked to fix it or to show that nobody can. Take three promises that users rely on:

1. A `BEGIN IMMEDIATE` that has been answered keeps other writers out until its transaction ends.
2. No transaction is rolled back for a silence of under 250 ms, which one round trip to a distant client may take.
3. A request is answered within 9 s.

Let 37 clients send the same `BEGIN IMMEDIATE` at once, and let each that is answered fall silent. By 1 the answers come one at a time, and by 2 they are 250 ms apart, so by 3 at most 36 get the lock.
Now run it again with the 37th client alive. It was never answered, so it has sent nothing else, and the server sees the same bytes at the same times. It therefore refuses a live client.
With N clients, a random order only makes that happen in all but 36 runs of N. So a fix must give up one of the three, and the two that were built gave up the first and the second.

[Loans](../loans.md) have since brought transcripts, with which a silent transaction could be undone, and run again when its client returns. That gives up the first promise too.
Whenever another has changed what it read meanwhile, it is lost half-way, where today it waits or is refused before anything has run.

What could be mended was one source of abandoned transactions: [late copies of a `BEGIN`](late-begin-holds-the-turn.md).
