# A shred didn't name a store that had just died with the key

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in release 0.6.0.

**Symptom.** It promised to be complete in a minute, while that store's disk kept the wrapped key.

**Cause.** It took the stores' states from the coordinators' view, which is only a hint, and a publish needs only two stores.

**The fix.** It asks each store of the key's group for the tombstone, for up to two seconds, and names those that don't show it.

**The test** is `TestAStoreThatHasMissedATombstoneIsNamed`.
