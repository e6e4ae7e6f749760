# Through the proxy, requests to an overloaded cluster wait for over 10 s

Status: open

Developers (models) measured 13.9 s, and later 10.4 s, with `paddock bench overload --cores 2 --duration 14s --tenants 1000 --times 10 --via proxy`. The proxy promises 10 s.
It hasn't been traced. [The entry on overload](../overload.md) has like cases: 14.1 s in a ramp on 40 workers, and 12 s for a request in doubt at a paused worker.

The expected failure [`overloaded_proxy_passes_bound.py`](../../openbugs/cases/overloaded_proxy_passes_bound.py) shows it.
