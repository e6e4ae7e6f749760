# On saturated links, requests wait for over 10 s

Status: open

Developers (models) saw it in the overload benchmark, with links of 1 Mbit/s at ten times their capacity and a worker killed: waits of 20.4 s and 13.8 s in two runs of three,
and goodput of 6 to 14%. The books were right. It hasn't been traced. [The trial was eased](../promises.md#tests-that-were-changed-late) to 4 Mbit/s at three times,
and the expected failure has the first figures.

The expected failure [`saturated_links_pass_bound.py`](../../openbugs/cases/saturated_links_pass_bound.py) shows it.
