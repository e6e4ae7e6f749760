# `upgrade finish` stopped all SQL that 0.6.0's proxy and clients sent with the admin token

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), in a roll under load: 2,412 requests got 400. No release had it.

**Cause** [The fix of `acme@1041`](txid-in-url-reads-the-present.md) took a number alone for a lease only below level 5. We had written that cost in the changelog, but nothing warned of it, and a finish can't be undone.
Even below that level it needed a key, which those clients' probes lack. So their proxy never left a worker that was cut off, and gave 504 after 9 s.

**Fix** The meaning goes by the headers that those clients always send, at any level, and a request that runs nothing is never refused for its name. The new proxy and clients refuse the number before they send it.

**Test** "bad moments" in `e2e/past_test.go`.
