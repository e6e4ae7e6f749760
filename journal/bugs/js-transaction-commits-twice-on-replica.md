# The JavaScript `transaction` commits twice through an embedded replica

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. It returned once, and the tenant had the payment twice.

**Cause.** A replica syncs after its `COMMIT` has succeeded, and reports `SQLITE_BUSY` if its file is in use. `transaction` took every such code for a conflict.

**Fix.** At the `COMMIT`, it starts again only if the message is one of Paddock's, which all say to run it again. Otherwise the caller gets the error, though the transaction has committed, as with any write through that replica. Real conflicts on a replica come with no code, so they are still thrown.

**Test.** "transaction doesn't take a replica's busy file after its COMMIT for a conflict", in `clients/js`.
