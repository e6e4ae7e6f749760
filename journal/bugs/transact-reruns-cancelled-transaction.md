# Paddock's own clients run a cancelled transaction again, and commit it

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. `tenant cancel` listed a transaction that was between statements. The Go client's `Transact`, and paddock-fetch's `transaction`, then ran it again, and its `DELETE` committed with no error to anyone.

**Cause** Both repeat a lost transaction, unless its message blames a refusal that the next run would meet too. A cancel was worded like a failover, and even advised another run.

**The fix** The writer words a cancel as such a refusal. We changed the server and not the clients, so that those of 0.4.0 stop too.
If the writer fails before the client's next request, the next writer knows only that the transaction is gone, and the client begins a new one.

**Test** `TestOurClientDoesNotRepeatACancelledTransaction`.
