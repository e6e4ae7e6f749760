# Review: what random faults don't reach

The fault tests vary timing, but they send ordinary SQL and stay far from the limits. So the code was read afresh, by
a model that had written none of it, for ways to lose data, apply a write twice, answer wrongly, cross tenants or wedge a node.
Each finding has a test.

None was in the lease protocol, which has a model and a simulation. They lay where one layer assumes something
of another.

## Found and fixed

| What happened | The wrong assumption | Test |
|---|---|---|
| One tenant's `PRAGMA foreign_keys = ''` switched foreign keys off for the next tenant on that pooled connection | That the authorizer's empty argument means a read. SQLite passes the same for `''`, and reads that as 0. The text now decides | `TestPragmaWithEmptyArgumentStaysInItsStream` |
| A write got 429, "never will be applied", and then committed | That only `UNAVAILABLE` can follow a commit. With 16,384 answers waiting, the wait itself is refused. Now any error after the append is an unknown outcome | `TestWhatHasAppliedIsNeverRefusedAsOverloaded` |
| A fork of B onto a name that a fork of A had taken got 201 | That a worker's keys are unique. They are numbered per lane of tenants. The repeat of a fork now also settles the head that it finds (S3) | `TestAForkIsNotTakenForThatOfAnotherTenant` |
| After two restores, one table's rows showed under another's name | That the schema cookie only rises. Restoring a database of no bytes restarted it. That restore now keeps a header | `TestRestoringToTheStartLeavesNoOldSchemaInUse` |
| After a refused sleep, every write got 429 for as long as the tenant had traffic | That a failed `Sleep` ends the tenure. It is also refused while an abandoned checkpoint's head is on its way | `TestWritesGoOnAfterARefusedSleep` |
| `PRAGMA integrity_check` called a sound FTS5 index damaged | That FTS5 drops its cache after another connection's commit. This check doesn't, in plain SQLite either | `TestIntegrityCheckSeesOthersChangesToFullTextIndex` |
| A request could name a stored text of 1 MiB a million times, before the limit on time began | That planning costs no more than the request's size | `TestStoredSQLDoesNotMultiplyARequestWithoutEnd` |
| `Paddock-Txid` went down on a repeat inside a transaction | That only receipts repeat answers. Streams do too | `TestRepeatInsideATransactionShowsTheFirstTXID`, since [the header names what an answer shows](../docs/internals/promises.md#safety) |
| The Go client reported `ANSWER_LOST` as not applied, and the JavaScript wrapper a 401 that followed a lost send | That a refusal speaks for earlier sends | Both clients' tests of unknown outcomes |

A wrong guess: the FTS5 failure looked like the sandbox's doing, as it kept `PRAGMA data_version` from FTS5 during
another PRAGMA. Letting that through changed nothing. Two plain connections to a file then showed the same failure.

Four more came from reading alone, and were fixed later: a lease's first head that was sent again without its checkpoint
([takeover.md](takeover.md)), answers from heads that were only read, admin SQL that reached a name's later tenant
([names.md](names.md)), and FTS5's old cache in a transaction that had already written.

## Read and found sound

- **Files (F4):** sweeps against failed publishes, large changes that only a record names, replays after a takeover,
  snapshots, the janitor, imports that race, and reused names. Cache keys hold the tenant's id, and every read is hashed.
- **Pooled connections:** temporary tables and triggers, other PRAGMAs, counters, page caches, and the build's virtual
  tables, of which none shows another statement or a raw page.
- **Transactions and keys:** lost streams, SQLite's own rollbacks, the horizons of E5, and buffers that outlive a request.
  fasthttp reports a chunked body that is cut short, and doesn't take an unread body for a request.
- **Stores and S3:** the order of fsyncs, holes in packs, marks of deleted files, slot moves, and conditional writes whose
  reply is lost.
- **The protocol and the log:** against [protocol.md](../docs/internals/protocol.md), with recycled segments and recovery.

## Tests that were changed after they failed

| Change | Verdict |
|---|---|
| The history test took the newest txid from the tenant itself | Weaker, since it compared the system with itself. It now expects the last write's, plus one for each fork |
| The expiry test counts blocks in packs instead of files' sizes | As strict. But it never read the tenant whose files had expired, and now does, with empty caches |
| The checker accepts `SQLITE_BUSY` in a deferred transaction | Weaker, since it would pass a writer that queued nothing. Now the transaction must have taken 250 ms |
| A move or a sleep may take over 10 s under several faults at once | Fair: the bound is for SQL, and still holds for these under one fault |
| The zombie test cuts other links, and runs once among workers and once among stores | As strict: a refusal must still be counted at a store, a standby and the writer |
| The zombie test cuts the later links before the pause, and counts only the refusals after it | Stricter: the zombie wakes knowing less, and refusals from before no longer pass for its own |
| The checker lets a request for an ended token or tenant get 504 once it has taken 100 ms, with no fault on | Fair: that is when a slow worker may be passed over, and the check before it excused any quick 504 in such an episode |
| The test of tokens waits for a failover before it expects 401 | Fair: an attempt sent to the dead writer leaves any refusal in doubt (E4) |

## A second reading, after the work on speed

Over 80 commits after `d046b51` brought answers by callback, reused requests and buffers, pages written in place, decoding by shape,
the spare standby and shared connections. Another model read them for the same harms, and found no wrong answer in the server.

| What happened | The wrong assumption | Test |
|---|---|---|
| A Go caller's key with a space at its end was one key on a shared connection and another over HTTP, so a retry could apply twice. A blank key was none at all | That a header arrives as it was set. HTTP trims it | `TestAKeyThatAHeaderWouldChangeIsRefused` |
| The JavaScript wrapper retried under a blank key | The same | `fetch.test.ts` |
| A token with a newline made every call "perhaps applied", after 30 s of retries | That whatever fails in `http.Client.Do` was on its way | `TestATokenFromAFileWorks` |
| The status said "not redundant" whenever some writer was swapping a sound standby for a buddy. In a large fleet that could be minutes on end | That a writer takes over from itself only to repair something | `TestAMovedTenantsStandbysBecomeTheNewWritersBuddies` |

Such keys are refused rather than trimmed, since two events could otherwise share one.

Reading can't show that a buffer is never used twice, so these were run too. None found anything.

| Run | Size |
|---|---|
| The race detector on the packages' tests, apart from the simulation | At `816b8f7` |
| `paddock verify` with every node built with the race detector | 89,645 operations and 54 faults in two runs, the second with shared connections |
| A throwaway client with a model of each tenant's rows, which name their tenant. Values of 0 to 600 kB, savepoints, `VACUUM`, long snapshots, cursors, hang-ups, moves and sleeps. Workers with 128 or 256 MiB, and disk caches from 4 MiB | 45,000 commits in four runs, two of them with the race detector |

**Simplified.** The server had stopped compiling for other systems than Linux, and nothing had ever tested it there, so six
files of stand-ins went. The log's size was worked out in two places. The blocking wait for a commit kept a pool and a timer that
only the callbacks still needed. No source file has over 460 lines, no type over 55 methods, and no function is unreachable.

**Left.**

- The simulation doesn't reach a swap for a buddy unless its constants are changed ([simulation.md](simulation.md)).
