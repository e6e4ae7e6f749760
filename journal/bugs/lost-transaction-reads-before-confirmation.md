# A lost transaction's baton reads a tenant that awaits the migrations' confirmation

Status: fixed
Area: migrations
Severity: wrong

**Found by** a reviewer (a model), on the real program. No release has the [wait for a confirmation](lost-amendment-holds-no-tenant.md).

**How it shows.** A client has a transaction open, and the tenant's writer goes. The tenant then waits for `paddock migrate confirm`, and refuses reads.
The client sends `ROLLBACK` and a query in one request, and gets 7 where the migration would have made 700. Its writes were refused.

**Cause.** Any request whose baton was in a transaction passed, so that an open one could end. But a baton outlives its transaction, and a request may go on after that has ended.

**Fix.** Such a request passes only until the tenant has been found waiting. That happens in the write turn, so no transaction can be holding that up any more. The `ROLLBACK` still succeeds, and the query is refused.

**Test.** `TestALostTransactionsBatonReadsNothingBeforeTheConfirmation`.
