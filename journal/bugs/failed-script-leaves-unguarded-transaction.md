# After a failed script, serverless can forget its transaction unnoticed

Status: open
Area: clients
Severity: loss

- Symptom: The rest of a transaction commits without its start
- Trigger: Behind a gateway that hides its URL, `@tursodatabase/serverless` carries on after a failed script, and a request then fails
- Remedy: Set `--public-url`, or send `ROLLBACK` after a script fails

The author of [transactions' URLs](../transaction-urls.md) noted it. Behind a gateway that hides the URL, a script of `@tursodatabase/serverless` fails between its `BEGIN` and its `COMMIT`.
The application carries on in that transaction, a request fails on the way, and the later statements commit one by one.

**Why it is open** A second developer (a model) checked the argument. With no URL and no baton, the next statement is that of any new client. To roll back at the failure would let the later statements commit even with no fault.
To mark the transaction as lost marks only the baton that is dropped. To refuse every script with a `BEGIN` there would stop correct migrations. Start the server with `--public-url`, or send `ROLLBACK` after a script fails.

[The transaction is now marked as lost](serverless-compat-failed-script-swallows-later-writes.md), so no such application works even without a fault. The bug remains for one that goes on all the same.
