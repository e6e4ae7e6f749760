# Some workers that lack storage don't step aside

Status: open

Developers (models) noted it when they built [marooning](../marooned.md). A link that passes small reads but is too slow for uploads maroons nobody. If each worker lacks a
different group of stores, no tenant opens in any group.

The expected failure [`marooning_has_gaps.py`](../../openbugs/cases/marooning_has_gaps.py) shows the first: 40 s after its writer's large packets began to be dropped, a tenant hadn't moved,
and the status said that all was well. The second was found by reading, and never run.
