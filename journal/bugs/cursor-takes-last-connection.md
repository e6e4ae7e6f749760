# With `MaxConns` 2, a call that is made while a cursor is open waits for ever

Status: fixed
Area: clients
Severity: outage

Found by an independent tester (a model), who was trying to break [the bound on transactions' connections](transactions-pass-max-conns.md).

**Promise** The Go client keeps up to `MaxConns` connections to a worker, and a program that kept within that worked.

**Steps** With `MaxConns: 2`, open a `Cursor` on 20 MB of rows, read one, and call `Exec` on the same tenant. It waits until its context ends, 40 s here, past `RetryFor`.
The error says that it "may or may not have been applied", though it was never sent. Three runs of three.

**Control** With `MaxConns: 3` it returns at once. So it does with 2 in the clients of 0.2.0 and 677cc5f, so this is new.

**Cause** `awaitConn` in internal/clients/delivery/send.go keeps one connection for a transaction with the turn, even if there is none, and the cursor has the other.
The changelog names the reserve, but not that a program may then wait for itself. The same goes for as many cursors as fifteen sixteenths of any `MaxConns`.

**A right result** The call is served, or the changelog tells such programs to raise `MaxConns`.

**Fix** An answer that streams waits for no turn, so it no longer counts against the others' share, only against `MaxConns`. Cursors may therefore take the reserved connections.

**Test** `TestAnOpenCursorLeavesTheOtherConnectionToACall`.
