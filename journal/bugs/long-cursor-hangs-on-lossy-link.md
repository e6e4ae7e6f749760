# A long cursor hangs if its link drops only large packets

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it, as what [an earlier fix](proxy-waits-for-ever-for-stuck-answer.md) had left out. Packets of over 1,400 bytes from one worker to the proxy were dropped, and a cursor of 450 KB had no answer after 30 s.
That broke the promise of an answer within 10 s under one fault.

**Cause** The worker gave a streamed cursor no `TCP_USER_TIMEOUT`, since the kernel also counts the time for which a slow reader has no room. It also set none for the Go client's requests outside a shared connection, which ask for no reports of progress.

**Fix** Twice a second, the worker reads `TCP_INFO` for such connections. It sets the limit of 5 s only while the kernel is resending packets for which the client has room.
If nothing had arrived, the client sends the request elsewhere, and the tester's cursor was answered after 6.3 s. A cursor that had begun ends with an error. Stock clients keep the kernel's limit, since they can't ask again.

**Cost** One system call each half second for each such connection. A cursor of the proxy or the Go client no longer outlasts 5 s in which none of its packets gets through.

**Test** `TestAStreamEndsIfItsPacketsAreLostButNotIfItIsLeftUnread`, which drops the packets with a filter on its own socket.
