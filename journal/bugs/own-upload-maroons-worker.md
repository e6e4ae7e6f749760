# A worker's own uploads maroon it, on a link that carried them before

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), trying the [fix for slow uplinks](marooning-has-gaps.md).

**Promise** "A link of over 3 Mbit/s maroons nobody." Only a worker that lacks storage gives up its tenants.

**Steps**

1. Start three workers and three stores. Limit what `worker-0` sends to the stores to 50 Mbit/s, with a queue of 100 packets.
2. Import a file of 60 MB through it, three times.

Each import gets 504 after about 5.5 s, "this worker can't reach storage, though others can", and each time the worker is marooned. So no retry through it succeeds. The same happens at 10 and 20 Mbit/s, and with a queue of 1,000 packets.

It needs no worker to be worse off than another. With the same limit on all three, an import failed at 60 and at 80 Mbit/s, and passed at 70, 90 and 100 (one run each, three at 100).
With 60 Mbit/s for all, one `INSERT` of 60 MB marooned its writer and got 503 after 12 s. No data was lost.

**Control** With the same link for `worker-0`, and 30 Mbit/s for the others, which then can't be witnesses, all three imports succeed.

**Cause** A slow upload starts trial uploads (`internal/storage/maroon/uploads.go`), which take their time for the speed of the link. But they share it with the very uploads that started them, while the witness is idle.
By reading, they also wait behind those on one connection: `ask` (`internal/store/link.go`) sends both as `peer.Store`. So 1 MiB doesn't pass in 3 s, on a link that moves 15 MB in that time. The verdict then cancels the uploads, and the link is well again.

**Before the fixes** 677cc5f doesn't have it. The three imports succeed, so does one at 20 Mbit/s, and the `INSERT` gets 200.

**The fix** No trial is made until the worker's own uploads have had the time that they would need at about 3 Mbit/s, or have failed. `TestALargeUploadGetsTheTimeThatItNeeds` shows it.
The tester's three imports now succeed, and a worker whose uploads stop is still marooned. To lengthen the trial instead would have held up the inquiries about reads for as long. No second tester has tried this.

**Cost** On a link that really is too slow, the first large write may now get 503 before its worker steps aside.
