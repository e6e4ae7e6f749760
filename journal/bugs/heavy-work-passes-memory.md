# Many kinds of heavy work at once take a worker past its memory

Status: fixed
Area: overload
Severity: outage

**Found** by comparing 0.4.0 with 0.3.0, in three pairs of runs in turn. A worker with `--memory=512MB` peaked at 649, 572 and 575 MB, where 0.3.0 peaked at 456, 497 and 445.
A container with no more than `--memory` might therefore be killed.

```sh
paddock bench month-end --runs 1 --cores 6 --dir /dev/shm --percent 50 --case blobs,crowd,giants,indexes,readers,snapshots,sorts,uploads,writes
```

**Causes** We took heap profiles and the process's map at each new peak. Each row has the fixes above it too.

| Cause | Fix | Peaks, MB |
|---|---|---|
| | None | 725 |
| | [Waits end at the deadline](heavy-request-waits-past-the-bound.md) | 598 |
| Since 0.4.0 a new connection begins on the loop, which read 64 KiB before it looked at the headers. So each body that waited for memory was in memory already: 157 MB in all | The loop reads 8 KiB, and more only for a request that it serves itself | 480, 528, 462, 482, 466, 466 |
| Up to 1,800 such requests waited, each with about 45 KB of stack and buffers | Once those that wait hold as much as their pool, more get 429 at once | 490, 523, 470, 467, 471 |
| The parts allowed 59 MB for the program, whose binary alone has 76 MB resident | The page cache gives way by 26 MB more | 482, 498, 469, 506, 448 |

**Cost** A small request of over 8 KiB takes two reads. The margin is thin, and the run is shorter than it was, since most of its heavy requests are now refused after 9 s. In the first row, the peak came in the first five seconds.

**What failed** Claiming a body's memory before any of it is read would save a copy, but a refusal inside a transaction needs the baton at its start. A larger allowance for the program in all the sums would have lowered the limit of connections.

**Not traced** In the first run, and in two of four on three crowded cores, 25 to 41 requests got an error other than 429.

**Tests** `TestABodyThatIsNotPlainStaysInTheKernelUntilItIsAskedFor`, `TestSmallBodiesThatWaitHoldNoMoreThanTheirPool` and `TestThePageCacheLeavesRoomForTheWholeProgram`.
