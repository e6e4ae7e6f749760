# Abandoned transactions hold up a tenant's writes

Status: open

Developers (models) saw it in runs of the verifier, where a killed worker's clients left transactions open: seed 922485829 gave two 429s.

The writer can't tell a vanished client from a slow one. The first such transaction keeps the write turn for 5 s, the second for 1 s, and later ones for less. Shortening those
waits [helped](../promises.md), but behind more than about ten a write's 9 s run out.

The expected failure [`abandoned_transactions_refuse_writes.py`](../../openbugs/cases/abandoned_transactions_refuse_writes.py) shows it.
