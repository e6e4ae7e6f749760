# Open transactions passed the Go client's `MaxConns`

Status: open

**Found by** an independent tester (a model).

**How it showed.** With `MaxConns: 4`, begin 100 read-only transactions, and then query in all of them at once, through a load balancer that takes 20 ms. It sees
about 50 connections. With 0.2.0's client, or with no transactions, it sees 4.

**Cause.** [Open transactions have connections with no bound](transact-starves-itself.md), on purpose. But 0.2.0 promised at most `MaxConns` to each worker, and
the changelog has no step for a program that counted on that.

The expected failure [`transactions_pass_max_conns.py`](../../openbugs/cases/transactions_pass_max_conns.py) shows it.
