# A listing called a head settled that a later claim could miss

Status: fixed
Area: storage
Severity: wrong

**Found** by the model (`store/off/S3-two-reads`). One store shows an unacknowledged head, goes back to an old disk and catches up. Only then does a second take that head from a resend, and show it.
The real client, against scripted stores that follow this trace, called the head settled. It wasn't tried on real processes, where the restore must fall within one page's wait.
Reading the code showed an easier way, which repeated on real stores with slow fsyncs: a page had heads that were only in memory, so a power cut could have undone a settled one.

**Cause** Two reads were taken to show that two disks held the head at one time.

**Fix** A store gives a page of heads only once those are on its disk, and names its start in it. With two pages in hand, the client asks whether those starts still run, and otherwise lists again.

| Option | Outcome |
|---|---|
| Publish every listed head again | A call for each of millions of tenants |
| Check only the store that answered first | Answers may pass each other, so that needn't be the one that was read first |
| Ask for the starts before and after, as for files | Two more round trips, and the first can't know which stores will answer |
| Wait for the disk with a `Look` | A wrong guess, which the test caught: a `Look` is answered from memory |
| Put the start in the page, and ask both afterwards | **Chosen.** It costs one more round trip for a page that isn't empty, and the wait for any fsync under way. A store that hangs just between the two costs 2 s |

Since [six voters](../six-voters.md#listings), a store leads each listing and reads its own page first. Its restart ends the listing, so the client asks for no starts.

**Tests** `TestAListingAsksNoPeerUntilItsLeaderHasGivenItsOwnPage`, `TestAListingReadsItsPeersOnlyOnceItsLeadersPageIsOnDisk` and `TestAListingSettlesNoHeadThatAwaitsItsFsyncs` in `internal/store`, and `store/ok/listing` in the model.

An independent reviewer (a model) read the new gathering, and found that the fix holds for three stores and for six. The first of those tests replaced one that scripted the client's two reads, and fails if peers are asked first.
But it covered neither the leader's fsync nor six stores, so the reviewer added the second. No test in `internal/store` has a voter catch up during a listing (V4).
