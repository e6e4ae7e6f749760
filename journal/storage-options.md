# What a call to storage promises

**Problem.** Eight values in a context changed storage's calls. One allowed a stale read, two an incomplete listing, and one filled only part of a buffer. The interface showed none of them.
A value also reached every call beneath the one that it was meant for. So a backup's listing of recent changes made the listing with which it settled a head partial too.

| Option | |
|---|---|
| A struct of options for every call | Over 300 calls of `Read` and `Publish` would pass an empty one |
| A method for each variant, such as `Glance` or `Settle` | Wrappers embed the interface. One that overrides `Read`, as a restore does, would let the new method pass by in silence |
| **Typed variadic options, and a struct for listings** | Chosen. A plain call stays plain, and has the whole contract. A wrapper doesn't compile until it takes the options |

| Was | Is |
|---|---|
| `Glance`, `Deferrable` | `Read` with `MayBeStale` or `Deferrable` |
| `Settle` | `Publish` with `Settling` |
| `Bearing`, `Knowing`, `Lately` | `KeepUnreadable`, `Known` and `ChangedWithin` in a `Query`. `Leases` always keeps unreadable heads, as its one caller asked |
| `AtHand` | `ListFiles` with `MayBeIncomplete` |
| `Passing` | `ReadFile` with parts |
| The stores' `Holding` | A second client, on the same connections |

A call's rank in queues stays in its context. It belongs to the request, and changes no result.

`Storage` is now `Heads` and `Files`. The page cache takes only the second, and the helpers that update and list take only the first.

The 17 reserved names are in `storage/names.go`, and a test checks that none starts with another.

**Wrappers.** The review counted six, and hoped for 500 lines less. The two that check for old copies are now one type. The other five each have a job that no other does:
metrics, isolation, a restore, the feed of all tenants, and the backup's outbox. The last two watch publishes, but one must act before the call and on every head, and the other after it and only on new ones.
A common hook would have been no shorter than their 10 and 15 lines. So this change saves no lines.
