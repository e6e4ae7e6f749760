# Damaged starts, hung writes of pages, and page reads on lagging links

An independent tester (a model) tried three fixes on real processes, with three workers and three stores.

**Found.** The case that [the fix for lagging links](../bugs/lag-cuts-off-page-reads.md) leaves is [real](../bugs/pause-cuts-off-page-reads.md), and 0.2.0 didn't have it.
If the stores are 100 ms away and the writer pauses for 0.8 s, a forwarded SELECT of 30 uncached rows gets 504 at 9.6 s. Nothing is lost.

| Fix | What held |
|---|---|
| [Failed starts](../bugs/failed-start-forgets-log-damage.md) | The first case, in its 3 modes. In 6 runs, 84 starts were killed at random or as the log's front moved: the tenant always waited. So it did in the runs with three damaged logs on full disks. The fix's cost is in its file |
| [Hung writes of pages](../bugs/hung-page-write-goes-unnoticed.md) | With the cache's writes held on 1, 2 or 3 workers, every insert got 200, in about 6 s at most. Under load with 9 holds, of which 5 failed `/readyz`, about 10,000 inserts and 85 updates of 60 MB were neither lost nor doubled, after a kill of all workers too. Writes that took 3.5 s failed no `/readyz` in 5 rounds |
| [Lagging links](../bugs/lag-cuts-off-page-reads.md) | With no pause, all three requests of the first case got 200 after 18 s |

**Leads**

- A worker whose every write to the cache takes 6 s fails and passes `/readyz` in turn, every few seconds. No insert failed.
- In the other 4 holds the worker stayed ready. It probably wrote no page then, which wasn't checked.
- With no byte free, a worker exits as it writes its label, before it reads its log. That was so before the fix too.
- Writes were slowed with strace. A disk that is really saturated, and the kernel's throttling of dirty pages, weren't tried. Nor were power cuts during a damaged start.
