# Many kinds of heavy work at once take a worker past its memory

Status: open
Area: overload
Severity: outage

**Found** by comparing 0.4.0 with 0.3.0, in three pairs of runs in turn. A worker with `--memory=512MB` peaked at 649, 572 and 575 MB, where 0.3.0 peaked at 456, 497 and 445.
A container with no more than `--memory` might therefore be killed. One run takes about 65 s:

```sh
paddock bench month-end --runs 1 --cores 6 --dir /dev/shm --percent 50 --case blobs,crowd,giants,indexes,readers,snapshots,sorts,uploads,writes
```

**Cause.** It is not known yet.

**Test.** The expected failure [`heavy_work_passes_memory.py`](../../openbugs/cases/heavy_work_passes_memory.py) runs that load on three cores, where it shows only sometimes. Its first three runs peaked at 711, 499 and 532 MB, and sorts alone at 449.
