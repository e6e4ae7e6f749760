# One long read, or a cursor that is read slowly, gets its tenant's writes refused

Status: fixed
Area: overload
Severity: refusal

Found by an independent tester (a model), trying the [pool for receipts](receipts-pass-memory.md). It needs no fault. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s. A client that never retries sees no error on a one-request transaction, unless its own worker failed.
- A slow client holds no memory, and every request within the limits gets its turn.

## Steps

1. Start three workers with `--memory 1GiB`. Give a tenant one row with a text of 50 kB.
2. Send a report that runs for 30 s, with no key, as stock clients do.
3. Through the same worker, send `UPDATE t SET n = n + 1 RETURNING n, document` again and again, with no key.

After 669 writes, each waits for 3 s and gets 429, "the tenant has its share of the writer's memory for the answers that are kept for repeats", until the report ends.
With a cursor that is read at 500 kB/s in place of the report, and answers of 10 kB, 3,316 writes pass in 10 s, and none in the next 40 s.

In the control the report goes through another worker, and all 2,321 writes pass. 677cc5f refuses none: this is new.

## Cause

`Router.Serve` makes a key for every request that has none, reads too, and ends it only with the last byte of the answer. While it is open, it is the floor of its lane
(internal/base/receipt/minter.go). So the writer keeps the receipt of every later write from that worker, for a minute, though each was answered long ago.
These now count toward the tenant's share, a 32nd of `--memory`, and no checkpoint frees them. The 3 s that a write waits for one are in vain, and it holds the turn meanwhile.

At 500 writes a second, a minute fills the share with answers of 1 kB at 1 GiB, or of 4.4 kB at 4 GiB.
By the code, a long request of any other tenant in the same one of the 1,024 lanes does it too.

## A right result

A request that has begun to answer, and so won't be sent again, holds no floor. One that is still running holds only its own receipt.

## Fix

The pool's author had taken the receipts of workers' keys to go with the next request, and overlooked the floor. Each lane now has several tracks, and each track is an origin of its own to the writer.
Once eight later requests have ended behind an open one, new keys come from another track. So a slow request, of any kind, keeps only those eight and the ones that were under way beside it. No format changes.

Those receipts also have a pool of their own now, an eighth of `--memory`. So an outage that fills the other refuses no stock client, and no write waits for a checkpoint that couldn't help it.

**Cost.** A tenant's checkpoints list a few more origins, of about 25 bytes each.

**Tests.** `TestAnUnreadCursorGetsNoWriteRefused`, `TestSlowRequestsKeepFewReceiptsOfLaterOnes`. The tester's case now has all its 2,938 writes taken.

**Checked** by a developer who did not write the change (a model). Reading found no way for a resend to apply twice. A request keeps its key for all attempts, a track's numbers never repeat, and its floor never passes an open key. A key below a floor is refused, not run.
