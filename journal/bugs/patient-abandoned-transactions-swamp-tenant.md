# Abandoned transactions that were patient made their tenant pass for swamped

Status: fixed
Area: transactions
Severity: refusal

An independent reviewer (a model) found it, before any release had it. After 200 transactions with a patience of five minutes had lost their clients, 23 of 40 later ones got 429 at once. Each would have had its turn within 5 s.

**Cause.** A queue judges its pace by its last holders, and refuses whoever would time out behind the rest. The silence of [abandoned transactions](abandoned-transactions-refuse-writes.md) counted as that pace, though a later transaction passes them all.
With the usual patience, they leave the queue before it has seen enough to judge.

**Fix.** The time of a holder that is rolled back for its silence doesn't count.

**What is left.** The allowed silence returns to 5 s every 9 s, so while such transactions last, writes are held up again and again. None waited for over 5 s.

**Test.** `TestAbandonedTransactionsThatWerePatientRefuseNoLaterOne`.
