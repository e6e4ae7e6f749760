# A valid token of over 4 KB couldn't open a WebSocket

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A token with rights for 100 tables worked over HTTP, and its `hello` was closed with 1009.

**Cause.** The first message had a limit of its own, of 4,096 bytes.

**Fix.** That limit follows from `api.MaxToken`. So a connection that has yet to show a token can hold 8.5 KiB in place of 4.

**Test.** `TestAFirstHelloMayHaveTheLongestToken`.
