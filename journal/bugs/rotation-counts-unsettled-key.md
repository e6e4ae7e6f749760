# A rotation counted a key that only one store had wrapped again

Status: fixed
Area: storage
Severity: loss

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** While stores fail, a new wrapping reaches one of them, and a later claim keeps it from the others. The rotation then reports its end, though the other stores give the earlier wrapping.

**Cause.** The next pass took the listed head as done, whatever its doubt.

**The fix.** A scan of keys settles each one that is in doubt.

**The test** is `TestARotationCountsNoKeyThatOnlyOneStoreHasWrappedAgain`, which failed before.
