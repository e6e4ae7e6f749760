# Large answers that are kept for a resend can fill the memory for transactions

Status: fixed
Area: overload
Severity: outage

**Found by** an independent tester (a model), trying [the fix for streams that kept their room](rolled-back-streams-refuse-transactions.md). Nothing is lost.

**The promise.** "Outside a transaction a stream costs the server nothing" (docs/applications/sql.md).

**How it shows.** A concurrent transaction's request has an answer of 600 KB, and a write that rolls it back. Its client sends nothing more. After about 240 of those, over 30 tenants of a worker with `--memory 1GiB`,
any other tenant there gets one open transaction, and 429 for a second. By the code that lasts 5 minutes. With small answers, none is refused.

**Cause.** Such a request leaves no receipt, so its stream keeps the answer for a resend (`park`, internal/worker/engine/park.go). A tenant keeps only its last 8, but nothing bounds them over all tenants, and they share a pool with open transactions.

**Fix.** Once an eighth of that pool is in use, such an answer of over 2 KiB moves to the disk, after its request has left (internal/worker/engine/shelf.go). All tenants share one temporary file with checksums, which exists while it holds any.
An answer is erased there when its stream ends. A closed stream also no longer keeps its stored SQL.

**Rejected.** To drop such answers when the pool is half full takes three lines, but then a resend gets `STREAM_EXPIRED` in place of its first answer, which breaks another promise to avoid a clean refusal.
A file for each answer would take a descriptor and a MiB of the disk's room each.

**Cost.** Up to 8 MiB of disk for a tenant, for 5 minutes. If the file is damaged, the resends of all its answers get `STREAM_EXPIRED`. Their writes are rolled back either way.

**What is not changed.** The file leaves others as much of the disk as it takes. Past that, answers stay in memory, and can fill the pool as before.

**Tests.** `TestAnswersThatAreKeptForAResendLeaveTheMemoryToTransactions` and `TestAKeptAnswerThatTheDiskHasDamagedIsNeverSent` in `engine`. On real processes, 8 clients sent 4,221 such requests to 48 tenants in 35 s.
All of 3,790 resends got their first answer, and none of another tenant's 872 transactions was refused. Before the fix 53 of 148 were, and 8 resends got `STREAM_EXPIRED`, since a closed stream keeps no answer without room.
