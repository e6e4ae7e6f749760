# Over WebSocket, a late message lets half a transaction commit

Status: fixed
Area: transactions
Severity: loss

An independent tester (a model) found it by reading the code. No release had it.

**How it showed.** A socket uses a ping to learn [what its client has sent together](../websocket.md#what-http-gave-for-free). That went wrong in three ways:

1. The close of an `execute("BEGIN")` was held up for over a second. The `BEGIN` succeeded, and the application's next writes committed one by one.
2. A write was sent behind a `BEGIN` that got 429, and took over a second to arrive. It committed alone.
3. A gateway answered the ping by itself, before the close had come. The result was that of the first.

**Cause.** After a second, the server took the pong as given. And a pong needn't be the client's.

**Fix.** No time stands in for a pong. A client that sends none for a minute is closed, with the reason.

No message can make a gateway ask its client. But the close of a lone `BEGIN` always arrives before any write that counts on it. So the socket then fails lone writes until `ROLLBACK`, as in a lost transaction.
It does so only if the `BEGIN` was stored SQL, as an application's is with `@libsql/client`. A client's own `BEGIN` is text, and that transaction may rightly be closed empty.

**What is left.** Behind such a gateway, a lone `BEGIN` that is text or a script can still pass unnoticed. So can a stored one, if the client changes its socket just then.

**Tests.** `TestALoneBeginWaitsToSeeWhetherACloseFollows`, whose third case had asked for the timeout, `TestWhatWasSentBehindARefusedRequestDoesNotRun`, `TestAClientThatAnswersNoPingIsToldSo` and `TestNoWriteFollowsALoneBeginThatAGatewaysPongHasLetPass`.
