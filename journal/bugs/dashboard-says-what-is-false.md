# The dashboard hides some of a tenant's troubles, and blames healthy workers

Status: open
Area: operations
Severity: minor

**Found** by an independent tester (a model), in a browser, on 0.4.0. No fix was tried.

| What was done | What it showed | Cause, by reading |
|---|---|---|
| Two of a tenant's workers were killed | The list has a green "open", where the manual says "unreachable" | The listing goes by the head alone |
| A migration failed on a tenant, which then refused writes | Neither its page nor `tenant show` has a sign of that | The answer tells of holds, but not of failures |
| A writer was paused | For about 2 s, the page and `tenant show` say that the healthy new writer doesn't answer | `Show` asks the old head's writer, and then marks the new head as stale |
| `concurrent` was turned on for a group, and off for its tenant | Both "concurrent true" and "not_concurrent true". The cluster's setting is overlooked | `tenants.js` merges the limits by name |
| Two workers or two stores were down | The page or the list at times blames the worker that serves it | Not traced |
| A worker stayed dead | The banner turns green again | Not traced |

Also, a click on `worker-1` lists `worker-10` too, a name with a space gives an error that is encoded twice, and one long name pushes the figures out of their cards.

**Test** The expected failure [`dashboard_says_what_is_false.py`](../../openbugs/cases/dashboard_says_what_is_false.py) shows the first two through the API. The others weren't tried again.
