# Overload harms light tenants

Status: open

Developers (models) measured it with `paddock bench overload`: up to 5% of light tenants' requests are refused while others overload their worker, and more on saturated links.
At the limit of connections idle ones are closed, and 2,175 requests got no answer. [The entry on overload](../overload.md) has what was tried.

The expected failure [`overload_harms_light_tenants.py`](../../openbugs/cases/overload_harms_light_tenants.py) shows it.
