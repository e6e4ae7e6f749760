# A value with eight chosen bytes made a checkpoint drop its update

Status: fixed
Area: storage
Severity: loss

**Found by** an independent tester (a model), who read `rewrite.replace` and XXH3.

**How it showed.** An `UPDATE` swapped two amounts in a blob. After a sleep the old amounts were back. If another update and a move followed instead, the tenant never opened again.

**Cause.** A checkpoint kept the stored page if its hash equalled the new one's. XXH3 only adds up the bytes that follow its public constants, so equal hashes take no search.

**Fix.** The stored hashes stay as they are, and no longer prove two things equal.

| Place | Now |
|---|---|
| A checkpoint | It keeps a stored page or index node only if it has compared the bytes. If the old one isn't cached, it stores the new one |
| `Snapshot.SamePage`, for restores and feeds | Different hashes mean different pages, and one place in one file means the same. Otherwise it reads both |
| The cache of index nodes | Its key is the node's place in its file |
| A page that isn't zeros and has their hash | The write is refused. Giving it another hash would have made 0.4.0 call the tenant corrupt after a rollback. By chance it happens once in 2^64 pages |
| A concurrent transaction's transcript, its order of keys, a stream's last request, and savepoints' names | SHA-256. These live only in memory |

A receipt's hash of its request is stored, so it stays. To meet a collision there, a client must use one idempotency key for two requests, and it then gets the first answer in place of `KEY_REUSED`.
[That](key-reuse-passes-with-equal-hash.md) and [the refusal](chosen-value-blocks-undelete.md) were mended later.
The hashes in the caches of statements and plans only choose among programs that are all right.

**Cost.** A restore reads the pages that compaction has moved since its point, where it read only the index.

**Tests.** `TestACheckpointStoresAChangeThatKeepsItsPagesHash`, `TestPagesWithOneHashAreTheSameOnlyIfTheirBytesAre`, `TestNoChosenValueHidesAConflict` and `TestAPageWithTheHashOfZerosIsRefusedAndNotDropped`.
