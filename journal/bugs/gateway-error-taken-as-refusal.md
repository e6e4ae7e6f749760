# The Go client and the proxy took a gateway's error for "not applied"

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A gateway passed an INSERT on, and then answered 502, 503 or 504 with JSON that had a `code`. `Exec` failed with no resend and no
`ErrOutcomeUnknown`, though the row was there.

**Cause.** Any JSON with a `code` counted as a worker's refusal, and an unknown code as final. Any other answer below 500 counted as not applied too.

**Fix.** An answer is Paddock's only if its status is its code's own, and its field `error` is the code and the message joined. Every release has sent that
field, on shared connections too, which is why no new header was added. Any other answer leaves the request in doubt, whatever its status: gateways time out
with 408, filter answers with 403, and redirect to error pages. SQL is sent again after a 5xx, 408 or 429. The proxy turns such an answer to an admin call into
504, and the client no longer takes a 200 that isn't JSON for an admin call's success.

The cost is that a wrong URL now gives `ErrOutcomeUnknown`. `TestARedirectIsNoSuccess` had asked for "not applied" after a 301, and now asks for doubt, and that
the redirect isn't followed. The proxy's make-believe workers now send whole refusals.

**Test.** `TestAGatewaysAnswerLeavesACallInDoubt` in `client`, and `TestAGatewaysRefusalIsNotPassedOnAsAWorkers` in `clients/proxy`.

**Review.** An independent tester (a model) judged the changed tests. `TestARedirectIsNoSuccess` was rightly replaced, and is stricter: it still refuses a
success, and now checks that the target got nothing. The proxy's make-believe refusals are now the bytes that a worker sends, and no assertion was loosened.
