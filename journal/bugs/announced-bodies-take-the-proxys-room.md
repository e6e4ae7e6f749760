# Idle connections keep the proxy from resending large requests

Status: fixed
Area: access
Severity: refusal

An independent tester (a model) suspected it from the code, and a developer (a model) showed it in a test. A connection with no token announced a large body and didn't send it. Another client's large request then got 504 when its worker failed, where the proxy should have sent it again.

**Cause** The proxy set aside its memory for resends by the announced length.

**The fix** It takes that memory as the body arrives, at most twice what has come. A caller that really sends so much can still fill it, since the proxy checks no tokens.

**Test** `TestABodyThatIsOnlyAnnouncedTakesNoRoom`.
