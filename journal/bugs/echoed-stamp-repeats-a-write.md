# Behind a gateway that echoes headers, a write would apply twice

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it by reading [the fix for fast clocks](fast-clock-fails-nested-transactions.md), before any release had it. It was shown with mocks only.

**Cause** The clients took any 200 with `Paddock-Stamp` for a refused stamp, and sent the request again under a new key. Their requests carry a header of that name.

**Fix** A stamp that equals the one that was sent is no refusal: a writer refuses only stamps that are far from its own clock.

**Tests** `TestAStampThatAGatewayEchoesIsNoRefusal` in `client`, and "takes no stamp that a gateway echoes for a refusal" in `clients/js`.
