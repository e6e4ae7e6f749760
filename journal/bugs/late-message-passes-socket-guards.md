# Over WebSocket, a late message lets half a transaction commit

Status: fixed
Area: transactions
Severity: loss

An independent tester (a model) found it by reading the code. No release had it.

**How it showed.** A socket used a ping to learn [what its client has sent together](../websocket.md#what-http-gave-for-free). That went wrong in three ways:

1. The close of an `execute("BEGIN")` was held up for over a second. The `BEGIN` succeeded, and the application's next writes committed one by one.
2. A write was sent behind a `BEGIN` that got 429, and took over a second to arrive. It committed alone.
3. A gateway answered the ping by itself, before the close had come. The result was that of the first.

**Cause.** After a second, the server took the pong as given. And a pong needn't be the client's.

**The first fix** let no time stand in for a pong, and failed a socket's lone writes once a stored `BEGIN` had been closed unused. Behind such a gateway, that still missed a `BEGIN` as text or in a script, a change of sockets, and the second case.

**Fix.** Nothing depends on a pong any more. A stream's first request is judged as if a close followed it, and a refusal outside a transaction ends its stream.

**Tests.** `TestAStreamsFirstRequestIsJudgedAloneWhateverHasArrivedBehindIt`, `TestWhatWasSentBehindARefusedRequestDoesNotRun`, and "a stream's first request is refused if a close would undo it, though none has come", in `clients/js`.
