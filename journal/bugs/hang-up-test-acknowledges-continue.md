# A test of lost hang-ups failed now and then

Status: fixed
Area: tests
Severity: minor

**Found by** an independent tester (a model), who also wrote the repair. `TestAClientIsGoneThoughItsHangUpHasNotArrived` failed in 3 of about 50 runs, with 24 copies on three cores.

**Cause.** If the server's `100 Continue` arrived between the client's last write and its close, the open socket acknowledged it, and the client rightly counted as present. A pause of 60 ms before the close made it fail.

**Fix.** The client loses all incoming packets before its last request. The test passes with that pause, and still fails if the server ignores unacknowledged bytes. A developer (a model) checked the change.
