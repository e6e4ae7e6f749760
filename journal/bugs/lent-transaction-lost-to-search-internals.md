# A lent transaction is lost if it selects FTS5's internal values

Status: open
Area: transactions
Severity: refusal

- Symptom: A `COMMIT` gets `STREAM_EXPIRED`, and the writer logs that it lends the tenant no more
- Trigger: A transaction that a standby runs selects the raw result of `fts5_locale()`, or the debugging query `'*reads'`
- Remedy: Run it again, which succeeds. The tenant's transactions stay at its writer until it sleeps or moves

An independent reviewer (a model) found it. Nothing wrong is stored, since the writer compares the answers.

**Cause** Both values describe the connection, so the borrower and the writer give different ones. The first begins with 16 random bytes of the connection's, and the second counts the pages that it has read.

**Why it stays** Applications pass the first to a full-text table, and don't select it. The second can come as an argument, so no look at the SQL finds it. [Two likelier cases](two-runs-of-a-statement-differ.md) are fixed.

**Test** The expected failure [`lent_transaction_lost_to_search_internals.py`](../../openbugs/cases/lent_transaction_lost_to_search_internals.py).
