# Simulating the protocol

## The problem

The model checks the rules, and `paddock verify` checks real processes, but neither does both: the model isn't the code,
and a real run meets a given race perhaps once an hour and can't repeat it.

## Options

1. **Run the goroutines of a real worker under `testing/synctest`.** It fakes time and would cover the SQL layers too. But
   Go picks among runnable goroutines and ready `select` cases at random, so a failing seed wouldn't fail again. Not built.
2. **Keep decisions in packages with no goroutine, clock or I/O, and drive those.** Chosen, before any of them was written.
   The lease protocol, the stores' quorum and the receipt book are the production code. The database is a list of postings,
   and the router is a client that retries.

The price of option 2 is one mutex around each worker's protocol, and code that never ranges over a map. What it doesn't
cover is everything above the log: SQL, pages, files and forwarding. Those have property tests and `paddock verify`.

## What makes it find things

- **A seed also draws the weather**: 2 to 5 workers or else 12, up to 40 tenants, one or two standbys, a log limit as small as 8 KB, checkpoints every
  100 ms or every 8 s, and which kinds of fault to leave out. With every kind in every run, the rare ones never meet.
- **A forced takeover is a fault.** It is what a false suspicion does, and it needs no timeout to pass first.
- **It ends by demanding that nothing is left.** After the faults, every request must be answered within 10 s, and then
  every worker must hold no replica at all. Both bugs that it found ([takeover.md](takeover.md)) showed first as hangs.
- **One run in five has a single fault**, and holds every request to the 10 s promise. Some of those have only moves, and the
  status must then say `redundant` throughout. In every run it may say so only when it is so.
- **Some runs lose a second disk.** A commit may then go missing, but only after the alarm, which no other run may raise ([alarms.md](alarms.md)).
- **A seed that leaves a hole in a log runs twice**: a start overlooks the hole, and then notices it. When one run drew between the two, the holes that nobody notices were half as frequent, and so were pairs of emptied disks.
- **A clock that leaps ahead makes leases old.** With 12 workers, that brings the swaps of standbys for buddies in among the
  other faults, with the production limits and no 30 s to wait.

A seed is 15 s of faults and takes about 35 ms. With one rule switched off, the first wrong answer came at these seeds:

| Switched off | Seed |
|---|---|
| Receipts, T2's intact rule, the fence at a standby | 2 |
| C4 | 3 |
| The fence at a store | 4 |
| C5 | 13 |
| S2 | 106 |

S2 takes a lost disk and a missed write at once. It was first caught at seed 25, which was luck: with other faults added, it took
2,728. One fault now lets a store lag before another loses its disk.

## Long runs

| Commit | Seeds | Operations | Faults | Takeovers | Result |
|---|---|---|---|---|---|
| 50f8184 | 1 to 100,000 | 40,521,762 | 1,913,420 | 1,699,366 | Pass |
| fe92db8 | 100,001 to 120,000 | 8,147,897 | 385,046 | 336,801 | Pass |
| 51c82f1 | 1 to 100,000 | 40,099,988 | 1,913,366 | 1,698,327 | Pass |
| 9a1a364 | 1 to 30,000 | 11,906,000 | 602,955 | 802,817 | [A deadlock](takeover.md#what-the-simulation-found), and three needless `not redundant` |
| d78b6bf | 1 to 55,000 | 21,789,339 | 1,103,148 | 1,474,327 | Pass, with 3,579 swaps, and the alarm before each of 1,208 losses |
| 1817331 | 1 to 100,000 | 45,146,573 | 2,013,209 | 3,071,478 | Pass, with other directories, wrong storage, a bucket, slow reads and the router |

The seeds reach 97% of the protocol's statements. The rest is routing hints, checks of a caller's arguments, and the guards against
logs that differ, which no covered fault can bring about. The first three runs had no swaps, deletions or marooned workers.

The collector was the limit, even on two cores, so the test makes it run a tenth as often.

## What the new faults found

The runs before that last one failed about one seed in 20,000. None gave a wrong answer, and four causes were in the protocol, all older than the faults
that showed them. Each has a scripted test.

| Seen as | Cause |
|---|---|
| A needless `not redundant` | Word that a number was claimed names no replica. It matched a standby that had none yet, which was dropped |
| The same | A fetch from a replica that had been freed got no answer, so its takeover lingered for 2 s |
| A tenant that nobody repaired | Only a worker's newest replica asked after its writer. One left by a failed takeover hid the member |
| A tenant that nobody served | A claim that had reached one store was read only now and then, and each change began the wait for that rival anew |

The rest were the simulated operator's. It went back and forth between two tenants that needed different directories of one worker, and it had
five minutes for any number of tenants. It now sees one tenant through, in at most 12 steps.

With more kinds of fault, a switched-off C5 took 3,875 seeds to catch, and E4 610. One fault now replaces a writer and then reads from it, and half of the
stock clients' requests have under 2 s of patience. They take 61 and 12.
