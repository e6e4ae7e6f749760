# Large requests and their neighbours

## The problem

Beside forty requests of 20 MB, the neighbours' p99 was about 200 ms, against a target of 20. Admission had bounded their memory, and gave each a slot, yet that hadn't helped.
We had guessed at the volume of garbage. The other suspects were the shared log, the links between workers and the log's mutex.

Go's execution trace named it. We listed every wait of over 4 ms in the three workers, by where it began. In 6 s:

| What | Times | Longest, ms |
|---|---|---|
| Copying a body into a connection's queue, in one call | 18 | 107 |
| Growing a file's buffer, decoding base64, and SQLite's copy into a row, each in one call | 35 | 87 |
| The collector waiting for such a call to end, to look at its stack | 111 | 94 |
| Other goroutines parked until the collector got on | 118 | 88 |
| Clients' connections that were ready, with no thread | 156 | 136 |

The world was stopped for over 2 ms only seven times. So it wasn't the pauses, nor the log, which a large commit goes around. Go can't interrupt a `memmove`. With a page fault for each
4 KB, at up to 16 µs on these virtual machines, one takes 100 ms. Marking can't end meanwhile, and whoever allocates runs out of credit and waits.

An earlier try at copying in pieces had been dropped as useless. It had left some copies whole, and any one of them is enough.

## What each change gained

The neighbours' p99 in ms, on a virtual machine of 8 cores with the servers on 6. Its own p99, with no heavy work, ranged from 2 to 15 ms over the hour.

| | `writes` | `readers` | `uploads` | `indexes` |
|---|---|---|---|---|
| Before | 279 | 78 | 51 | 32 |
| Copies in pieces, bodies between workers in parts, the spool in turns, SQLite's memory backed beforehand (traced, which adds to them) | 152 | 35 | | 36 |
| Large buffers reused, and a fair generator | 17 | 26 | 4.6 | 17 |
| With the bounds on memory, and answers counted until they have left; the machine was noisier | 20, 35, 41 | 12 | | 15 to 27, six runs |
| Fewer reads ahead on a small worker | | | | 14, 15, 24 |
| An index build takes its slot again after a wait for storage | | | | 12, 13, 13 |

**Part of it was the generator.** In the second row, the first second's p99 was 193 ms and the others' 7 to 32. The generator's trace showed its own goroutines waiting up to
112 ms for one of two threads, behind the forty uploads. It now runs 64 threads, and reads slow answers into one buffer. [The figures in the docs](past-runs.md#month-end) compare builds under that generator.

Three runs of each build in turn, under the same generator, on a quiet machine of 32 cores:

| The neighbours' p99, ms | `writes` | `readers` | `uploads` | `indexes` | `blobs` | `reports` |
|---|---|---|---|---|---|---|
| Before | 96 to 143 | 39 to 55 | 18 to 44 | 17 to 30 | 10 to 20 | 7.2 to 7.4 |
| After | 18 to 27 | 13 to 16 | 6.9 to 7.3 | 12, 13, 41 | 16 to 20 | 9.0 to 9.2 |

The forty writes also ended in 6 s, and not 8 to 13. The first second of `writes` is still bad on the small machine, at 75 to 231 ms in the last four runs, and 37 with five cores for the generator.

- **Mapping the spool's file** in place of reading it was rejected. A slice of such memory keeps nothing alive, so one late reader would end the process, or read another tenant's bytes.
- **Writing a large body from the caller's own buffer** would make a caller that gives up wait for the network. Parts of 32 KB cost one copy, and let other frames pass.
- **`sync.Pool` for large buffers** was what we had. Each new one set off a collection, which emptied the pool.
- **A branch in SQLite's `memcpy`** wasn't needed. Its pages are backed in a system call, for which the collector doesn't wait, and the copy left the list of long waits.

Reuse is safe only where a small buffer was already reused. To check that, we ran the tests of the engine, the front and the tenants with every released buffer of over 96 bytes overwritten.

## Reports

Two hundred reports finished at 73 to 79% of the rate that one alone would give on each idle core. There were two causes.

A long statement has a thread of its own, but still called `Gosched` every 16,000 steps. On such a thread that is two switches, and a gap. Without it, the cores' use went from 87 to 93%, and the time from 33 to 26 and 28 s.

The rest is the yardstick. Virtual cores share real ones. A report took 0.56 s alone, 0.65 s with one on each of six cores and nothing waiting, and 0.69 s of CPU in the crowd.
On the quiet machine, all 200 took 23.6 to 24.7 s, against 25.1 to 25.6 before. Yet the figure fell from 74 to 89% to 67 to 75%, since one alone became quicker still: 0.45 to 0.51 s, against 0.52 to 0.62.
The benchmark now gives the rate by both times, and still judges by the first.
