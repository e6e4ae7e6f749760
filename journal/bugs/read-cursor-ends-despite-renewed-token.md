# A long query's cursor ends with the token that a second `hello` has renewed

Status: open
Area: access
Severity: refusal

An independent tester (a model) found it. A cursor on a WebSocket got `UNAUTHORIZED` in the middle of its rows when its first token expired, though the client had renewed that in time. Release 0.4.0 gives every row, since it [didn't check a running request's expiry](expired-token-still-writes.md).

**Cause** A read streams from its writer, which checks the request's own token before each part. Only the socket knows of the renewal.

**Not yet tried** The socket already checks its latest token at each fetch, so the writer could leave expiry to it. The call would have to say that it comes from a socket, also through a proxy, in a way that no other client can claim.

**Test** The expected failure [`read_cursor_ends_despite_renewed_token.py`](../../openbugs/cases/read_cursor_ends_despite_renewed_token.py) shows it.
