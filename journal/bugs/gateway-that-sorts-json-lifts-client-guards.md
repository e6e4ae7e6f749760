# Behind a gateway that sorts JSON's keys, a migration of `@tursodatabase/serverless` deleted child rows

Status: fixed
Area: clients
Severity: loss

**Found** by a review (a model), and shown by an independent tester (a model).

**Cause** The table of clients took a body with its fields in another order for another client's, and gave that no guard.

**Fix** The decoder no longer notes the order, so nothing can depend on it. That client's batches and cursors are also known without their null baton. The cost is that a program of one's own which sends a null baton and a lone script, with `sql` before `type`, is now refused until it names itself.
The field `keyed_transaction` counts only as the first, since workers route a request without decoding it. In any other place it was ignored, so the key stood for less than its sender meant. It is now refused there, and `paddock-fetch` no longer puts `retries` before it.

**What remains** A gateway that drops null or empty fields can still hide libSQL's native library, `@tursodatabase/sync`, and the scripts of `@tursodatabase/serverless`. Without those fields, their bytes are those of `@libsql/client` and of Paddock's Go client. The manual requires a gateway to keep them.

**Tests** `TestAClientIsKnownHoweverItsJSONIsSpacedOrOrdered`, and the adapters' test in `e2e`.
