# Requests fail or run late at the edges of their 9 s

Status: open

Developers (models) noted these while checking the bounds on time:

- A request that is delayed on its way to the writer can pass 10 s, since the writer counts from its arrival.
- A report that has run for 8 s gets 504 when its writer dies, since [no time is left](../routing.md) to run it again.
- [The proxy](../proxy.md) gives 504 for running SQL if its worker was silent for half a second.
- A fork of the past took 11 s on a slow disk.

The expected failure [`edges_of_the_time_bound.py`](../../openbugs/cases/edges_of_the_time_bound.py) shows the second.
