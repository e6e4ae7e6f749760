# A tenant's feed couldn't be read from a web page, or through the manual's own gateway

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model), before the feeds were released.

**How it showed.** A browser's preflight got 405, so no page could keep a live screen. With the manual's nginx, which keeps its prefix, `changes()` got 404 at the URL where SQL works.

**Cause.** The feed is routed with the administrative calls, which allow no other origin and no prefix.

**Fix.** Its path is now treated as SQL's in both respects. The feed of all tenants stays an administrative call.

**Test.** `TestAFeedIsReachedLikeItsTenantsSQL`.
