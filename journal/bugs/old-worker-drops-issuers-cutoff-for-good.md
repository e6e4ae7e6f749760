# One worker of 0.6.0 brought back a removed issuer's tokens for good

Status: fixed
Area: operations
Severity: leak

**Found** by an independent tester (a model), during a roll. Any change of the ring at the old worker made the tokens work on every worker.

**Cause** The cutoff was read only from the ring, and 0.6.0 drops the fields that it doesn't know there.

**Fix** Each cutoff is an ending too, and `Ring.End` gives it back to an issuer that has none. Workers do that as they load a ring, and then repair the record. A worker of 0.6.0 itself still takes those tokens until it is upgraded.

To take the later of the two always would have kept a cutoff from a wrong clock, which adding the issuer again mends.

**Test** `TestEndingsGiveAnIssuerTheCutoffThatItLacks`.
