# After a failed request, serverless loses foreign_keys=OFF, and a DELETE cascades

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. The proxy restarted between a script's `OFF` and its transaction. `@tursodatabase/serverless` went on with a new stream, and deleted every invoice.

**Cause** A client that asked `get_autocommit` left no note, and any other's note was withdrawn by its stream's next statement.

**The fix** The note stands until that stream turns keys on. [The rules](../keys-off.md) give the cost.
`TestNoKeyActsForAClientThatHasLostTheStreamWithItsKeysOff` shows it.

**The first fix went too far.** It [left notes behind finished programs](finished-script-leaves-cascades-refused.md), and a kept stream's note let other clients drop a parent table. That `DROP TABLE` is refused again.
