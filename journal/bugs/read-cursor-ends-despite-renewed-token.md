# A long query's cursor ends with the token that a second `hello` has renewed

Status: fixed
Area: access
Severity: refusal

An independent tester (a model) found it. A cursor on a WebSocket got `UNAUTHORIZED` in the middle of its rows when its first token expired, though the client had renewed that in time. Release 0.4.0 gives every row, since it [didn't check a running request's expiry](expired-token-still-writes.md).

**Cause** A read streams from its writer, which checks the request's own token before each part. Only the socket knew of the renewal.

**The fix** The socket sends an empty pipeline with the new token, under the cursor's request id. The writer then goes by that token, if it has the same rights. An older writer takes it for any empty pipeline.
Our first idea was to let the writer leave expiry to the socket. But a proxy need have no token of its own, so any client could have claimed to be one.

**Cost** One more request for each running cursor at each `hello`. If that is refused, as in overload, the cursor still ends with its first token.

**Test** `TestAStreamingCursorOutlastsItsTokenOnlyIfThatIsRenewed`, at each worker and through the proxy.
