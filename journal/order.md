# One order of importance

When 50,000 idle tenants woke at once, the p99 of those that were already open went from 2 ms to 15 s. Wakes passed every gate uncounted, and
fairness favoured whoever had had least, which is always the newcomer. `paddock bench wakes` reproduces it.

All work now has one of four ranks, and queues at one kind of gate: open tenants, failovers, wakes, and background work.
