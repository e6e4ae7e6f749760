# A client whose clock is wrong fails every deferred transaction that has a savepoint

Status: fixed
Area: clients
Severity: refusal

Found by an independent tester (a model), from a lead. Nothing is lost.

**Promise** "No single wrong clock ... leaves a tenant refusing keys" (docs/internals/promises.md). The clients correct a clock whose stamp is refused (docs/applications/go-client.md).

**Steps** With `@libsql/client` over `retryingFetch`, and a clock that is two days ahead, run `transaction("deferred")`, `SAVEPOINT`, an `INSERT`, `RELEASE` and `commit()`. That is an ORM's nested transaction.

The `RELEASE` gets `OUTCOME_UNKNOWN`, and the transaction is lost. So is every later one, until the process sends a write of another kind. Every run.
By reading, the Go client and the proxy do the same, and so does a clock that is over 10 minutes behind, once the tenant has forgotten any key.

**Control** With a right clock they commit.

**Cause** In such a transaction the `RELEASE` is the first request whose stamp is looked at (`mayHaveReceipt`). `hrana.Abort` turns its `KEY_EXPIRED` into a 200 with no `Paddock-Stamp`,
and the clients correct their clocks only on the 504.

**Fix** That answer carries `Paddock-Stamp`, on shared connections and through the proxy too. The Go client, the proxy and `retryingFetch` treat it as they do the 504: if the key is their own and no send is in doubt, they correct their clock
and send the request once more, with a new key and the same baton. The writer still has the transaction, so even the first one commits. After a send in doubt the proxy leaves the header out, so that its client makes no new key.

| Option | Why not |
|---|---|
| No look at the stamp of a `RELEASE` that can't commit | It changes which requests leave receipts, and a `ROLLBACK` has the same trouble |
| A 504 in place of the answer | One stock client then forgets its baton, and commits the later statements one by one |

**Cost** One more round trip, when a clock is corrected. Earlier clients ignore the header, and fail as before.

**Tests** "a nested transaction commits though the client's clock is days ahead" in `clients/js`, on a real cluster. `TestAStampThatIsRefusedInBandIsCorrectedOnceUnlessInDoubt` in `client`,
and `TestAStampThatIsRefusedInBandReachesTheKeysOwnerUnlessInDoubt` in `proxy`.
