# After a failed script, serverless can forget its transaction unnoticed

Status: fixed
Area: clients
Severity: loss

The author of [transactions' URLs](../transaction-urls.md) noted it. Behind a gateway that hides the URL, a script of `@tursodatabase/serverless` fails between its `BEGIN` and its `COMMIT`.
The application carries on in that transaction, a request fails on the way, and the later statements commit one by one.

**Why it stayed open** A second developer (a model) checked the argument. With no URL and no baton, the next statement is that of any new client. To roll back at the failure would let the later statements commit even with no fault.
To mark the transaction as lost marks only the baton that is dropped. To refuse every script with a `BEGIN` there would stop correct migrations.

[To mark the transaction as lost](serverless-compat-failed-script-swallows-later-writes.md) stopped such an application when there was no fault, but not one that went on all the same.

**The fix** Where the URL isn't known, that client's scripts with a `BEGIN` are refused, correct ones too, with a message that names `--public-url`.

**Test** `TestATransactionGetsAURLOnlyIfTheClientsIsKnown`, which served such a script before.
