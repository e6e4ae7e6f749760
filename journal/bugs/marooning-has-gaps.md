# Some workers that lack storage don't step aside

Status: open

Developers (models) noted it when they built [marooning](../marooned.md). A link that passes small reads but is too slow for uploads maroons nobody. If each worker lacks a
different group of stores, no tenant opens in any group.

No test shows it: it was found by reading, and never run.
