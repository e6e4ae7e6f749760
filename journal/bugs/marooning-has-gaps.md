# Some workers that lack storage don't step aside

Status: fixed
Area: storage
Severity: outage

Developers (models) noted it when they built [marooning](../marooned.md). A link that passes small reads but is too slow for uploads maroons nobody. If each worker lacks a
different group of stores, no tenant opens in any group.
and the status said that all was well. The second was found by reading, and never run.

## How it showed

A developer (a model) then ran both on real processes.

| Fault | Before | After |
|---|---|---|
| One worker has 500 kbit/s to the stores, with a short queue. Its tenant takes writes of 3 MB | Each gets 503 after 9 s, and the status says that all is well | The first takes 6.8 s, at another worker. The status names the slow one |
| Of two groups, one worker is cut from the first, and the other two from the second | All three are marooned, and every sleeping tenant gets 503 | None is marooned. All 48 tenants open, in up to 7 s |

## The fix

A slow upload now also leads to trial uploads, which storage drops (`internal/storage/maroon/uploads.go`). A worker that can't send 1 MiB in 3 s, while a witness sends 2 MiB in 400 ms, is marooned until it takes under 1.2 s.
At first those trials [competed with its own uploads](own-upload-maroons-worker.md), and the figures above are from then.
Comparing tenants' own uploads was rejected: an idle witness has none, and a marooned worker could never show that it is well again.

A witness now says whether it lacks some group itself, and is then no evidence. So a worker steps aside only for one that is whole. Otherwise a request goes on to a home that reaches its tenant's group.

Trials cost traffic. Where uploads are slow for all, only witnesses make them: 128 KiB each 30 s, and four times as much while that is quick, up to 2 MiB. On S3 each is a PUT and a DELETE, and a crash may leave one in `probes/`.
A link of over 3 Mbit/s maroons nobody, though a large enough write may time out on it, and nor does any where no other worker has 42 Mbit/s.
While no worker is whole, an open tenant stays with its writer, even if that one lacks its group.

`TestAWorkerIsMaroonedWhileOnlyItsUploadsAreSlow` and `TestWorkersThatEachLackAGroupGoOnServingTheOthers` fail without the fix.
