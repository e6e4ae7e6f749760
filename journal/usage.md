# Usage and activity

**The problem.** One tenant's 900 ms reads filled a worker, and nothing named it: the only figure by tenant was commits a second.
Billing had nothing to go by.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do totals live? | In log records; in a table of their own; in the head | The head. Records would make reads write. A table would need writes of its own, and a story for moves. The head is written at each checkpoint anyway, and listing it wakes nobody |
| What does a crash lose? | Nothing; up to a checkpoint's interval | The interval. Undercharging by minutes is cheaper than an fsync for each read |
| What does a move lose? | A checkpoint before each move; the totals in the offer | Nothing but the reads of the handover's few milliseconds. Totals only grow, so the target takes the higher of head and offer, however often it gets them |
| How are the top tenants found? | A decaying rate for each, kept by the survey; two samples on demand | On demand. Nothing is spent until somebody looks |
| How is CPU measured? | The thread's CPU clock; wall time less known waits | Wall time. A goroutine changes threads, and pinning it with two system calls would cost each commit more than all the rest of this |
| Which requests are listed? | All; those past their first quantum | The second. A short request takes no lock and masks no text |

SQLite doesn't count the rows that it reads. Counting them means patching its virtual machine, so `rows_read` is the rows returned, and the manual says so.

Long requests are charged at each quantum. Charged only at their end, the tenant with the endless query would be the one missing from the list.
