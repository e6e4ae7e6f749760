# A claim named `Sub` took the place of `sub`

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** A token for `ann` that also had `"Sub": "premium"` committed as `premium`, and outlasted Ann's revocation. And an `iat` near 2^63 passed the check for the future.

**Cause.** Two libraries read the claims into structs, whose fields `encoding/json` matches in any case. Their times overflowed.

**Fix.** The claims are read once, into a map, and times are bounded before they are converted. The libraries only parse the token and check its signature.

**Test.** `TestOnlyAWholeTokenOfTheIssuersIsTaken`.
