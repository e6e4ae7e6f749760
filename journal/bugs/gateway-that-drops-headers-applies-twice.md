# Behind a gateway that drops unknown headers, a resend applied twice

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), with `paddock-fetch` and one lost answer.

**Cause** The key travels in a header, and nothing told the client that it hadn't arrived.

**Fix** Paddock's clients declare their key in `Content-Type`, which such gateways keep. Workers and proxies refuse a request that declares one and has none, so the first request fails, and says why.
An echo in the answer would be dropped too, and 0.6.0 sends none. A field in the body would cost `paddock-fetch` a copy of each, and the proxy a look into it. A gateway that also replaces `Content-Type` still goes unnoticed, and the manual requires both headers.

**Tests** `TestNothingCommitsWithoutAKeyOrAStatementThatWasLostOnTheWay`, and "declares its key" in `clients/js`.
