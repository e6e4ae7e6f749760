# Uploads that fed their own failure

## The problem

1,000 workers at 200,000 commits a second should write about 240 MB a second of checkpoints. In the third minute they were sending
3.9 GB a second, and not one file was being stored. Two minutes after the load had ended, nothing had changed.

One worker's sockets showed megabytes queued to each store, with round trips of 2 to 8 s. We read the rest from the code:

- Each worker ran up to 32 checkpoints at once. Each went to a second and a third store when the first seemed silent or slow.
- A call that failed was sent again within 250 ms, behind its own abandoned bytes.
- A file counts once a store has passed it to a peer. That copy is one connection among 2,000 into the peer, so it starved.

We don't know what set it off. The timed checkpoints had just reached their full rate.

## The options

`BenchmarkBacklog` in `internal/store` has 150 workers each keep 32 files of 470 kB under way for a minute. It ran in a network namespace whose
loopback carried 800 Mbit/s, so with three copies the ceiling is 33 MB a second. Each figure is one run, with a queue of 30 and of 300 ms.

| | Stored, MB a second | Heads read meanwhile, in turn |
|---|---|---|
| As it was | 0.5, 0.1 | 343, 45 |
| A window of uploads, as in TCP, that starts at 64 | 8.1, 2.6 | 434, 108 |
| It starts at 2, and grows only while it is used | 12.5, 12.0 | 586, 572 |
| And a narrow window never tries a second store for slowness | 29.2, 28.7 | 606, 607 |
| **The same, but it does after 4 s, and still avoids a slow store next time** | 30.1, 29.2 | 625, 621 |

The fourth would have let one store with a slow disk hold every worker's window shut. A budget for retries alone was rejected on paper:
after an outage, the first attempts of 1,000 workers are 15 GB by themselves.

The price is that while a worker's window is narrow, a store that pauses holds up its uploads for seconds, once, and not for 50 ms.

## On a whole cluster

48 workers made 1,500 commits a second, with checkpoints every 30 s, and each store took in at most 100 Mbit/s. That is hardly more than
they need. Two stores were paused for 40 s. One run each, with the books right in both:

| | Before | After |
|---|---|---|
| A worker's unsaved log, 20 s after the stores came back | 0.99 MB | 0.82 MB |
| 80 s after | 1.27 MB | 0.63 MB |
| 120 s after | 1.04 MB | 0.54 MB |
| Requests that failed, of 300,000 | 15 | 2 |

It hasn't been run with 1,000 workers again.

## Wrong guesses

- That the stores' own queues protected them. They refuse a call only after its bytes have arrived.
- That hedging was safe, since a client doesn't hedge once the next store has been slow too. Each of 1,000 clients has to learn that for itself,
  and forgets it in 2 s.
- That fewer uploads at once would be enough. Most of the gain came from not sending each one three times.
- That 40 workers would show it. They still stored 17 MB a second.
