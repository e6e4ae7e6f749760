# Refusals inside a transaction

`@tursodatabase/serverless` forgets its baton after any status but 200. An application that catches the error and carries on then commits the rest
of its transaction statement by statement: the credit without the debit. 87dad97 answered four kinds of refusal inside a 200, and only for a body that
it had read and parsed. A body over 32 MiB, a full memory, invalid JSON, an expired token, a bad key and a `RELEASE` of unknown outcome all got a status.

## Options

1. **Add each case to the engine's stand-in run.** It had to verify the baton, which needs the tenant's name and the cluster's secret. A request with a bad
   token may name no tenant, and the proxy has no secret.
2. **Fail every request of the body, with a baton that says "lost".** A refused `ROLLBACK` then fails too. That client's `transaction()` sends only one, so
   its connection would stay in the lost transaction for good.
3. **Mark the baton outside its signature.** Chosen. Its first byte says that a transaction is open, aborted, or rolled back since. Changing it gains a client
   nothing, as it could drop the baton anyway. So one function with no secret answers every refusal, and runs `ROLLBACK` as a writer would.

The rest of an unread body is read and dropped, since a client that is cut off while it sends may never see the answer. Its requests are counted on the way,
because `@libsql/client` insists on one result for each.

A `COMMIT` that may have been applied keeps its status. Its sender must know to ask again, and no statement of that transaction follows it.

## Found on the way

`libsql-client-go` ends any string of several statements with a `ROLLBACK`, on the condition that one failed, inside the application's transaction too.
`database/sql` doesn't know, so later statements on the `Tx` committed. No refusal was involved: any SQL error did it. A batch that ends a transaction
it didn't begin, by a conditional `ROLLBACK` and with no `COMMIT`, now leaves it lost.
