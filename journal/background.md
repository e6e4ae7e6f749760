# Background work

Its lanes have since become gates, in [one order of importance](order.md).

## The problem

0.1.0 had eight pacers for work that no client waits for, and later changes added three more. Each had its own law, and only one looked at clients at all.

| Work | Its law |
|---|---|
| Filling and erasing the log's segments | 10 ms of rest after each 512 KB |
| A store's holes | Four times as long as each took |
| A store's scrubbing | 32 MiB a second |
| Migrations | A quarter of the threads, or a sixteenth if its own commit took over 4 ms |
| Checkpoints | Spread over 250 ms, 32 at once |
| Takeovers | So many new ones in each tick |
| Swapping standbys | One in 500 ms |
| Uploads to stores | A window, as in TCP, with rests below one |
| Added later: copies for warm standbys | 256 MB a second, 8 at once |
| Added later: fetches of whole files | A pause of 16 times the misses' lag |
| Added later: emptying a slow worker | A gap between moves |

A fixed rate is too high on a weak machine and too low on a strong one. A fixed threshold of 4 ms is always passed on a slow network.

## The design

The uploads' window already held the others as special cases. A size of 32 is a width, a size of 1/5 is a rest of four times the work, and 1/20 of a
tick of 25 ms is two a second. So it became `pace.Window`, which has no clock and runs in the simulation too. Each kind of work keeps only three numbers.

The sign of harm is clients' own commits. They need the cores, the disk and the network, so one figure covers all three. It is compared with what is usual
on that worker, which follows a fall in a second and a rise in a minute. Commits of tenants that opened in the last second are left out, or takeovers would throttle themselves.

- **One budget for all kinds together** was rejected. Their steps use different things, and a checkpoint that waits 100 ms for a bucket would keep a migration from an idle core.
- **Running it in the slots of `admit.CPU`** covers only the cores, and stores have no such thing.
- **The quickest recent commit as the baseline,** as in LEDBAT, was rejected on paper: on separate machines the median is over twice the quickest, so all would stay at their floors.
- **A floor alone** can't keep up with checkpoints on a bucket, which need about ten at once. So a step that has waited for its lane's patience goes anyway.

Emptying a slow worker keeps its gap. Commits wait there because the worker is slow, so giving way to them would keep them slow. A sweep of migrations keeps the rate that the
operator gives it. Rewrites of the log's front have only a bound on their bytes: they make the room that commits need.

## Counts

| | 0.1.0 | Before this change | Now |
|---|---|---|---|
| Laws for background work | 8 | 11 | 1, for 15 kinds of work, and the slow worker's gap |
| Places in the servers that make a semaphore, a limited group, a tenant's queue or a rate limiter | 23 | 33 | 29 |
| Pools of `admit` | 0 | 5 | 9 |

The second row is a search of the code, and leaves out bounds that are only a counter. Most of what is left is the width of one call's own fan-out, or a store's gates. Those weren't replaced.

## What it changed

The aim was less code, and no harm. One run each, in turn, on a virtual machine of 8 cores with the servers on 6:

| | Before | Now |
|---|---|---|
| Migrating 4,000 tenants at 3,000 commits a second: p99, ms | 12.4 | 13.7 |
| Its time, s | 22.6 | 21.7 |

Two soaks side by side on a busy machine had the same p99 in each of their first four spans of 210 s: 40, 63, 56 and 50 ms before, and 38, 63, 54 and 50 now.

A tenant of 284 MB on slow storage, which needs copies and whole files, had these longest waits in ms, before and now: 1,477 and 1,521 when cold, 119 and 121 after a kill, and 86 and 65 in a move.
Its steady p99 was 5.1 and 9.6 ms, beside a plain posting's 8.2 and 10.8. That was one run each.
