# An old copy of storage forgets a keys' place, and the status frees a master key that it needs

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The place was first used after the copy was made. After a rotation the status called the earlier master key free, though the only copy of a lost tenant's key needed it.

**Cause.** The places of keys weren't among the orders that workers remember.

**Fix.** They are, and `Record.Uphold` puts a missing one back as having followed no change. One that the operator had dropped since the copy comes back too, and needs `paddock backup forget-keys` again.

**Test.** `TestUpholdingAddsWhatKeepsAndTakesNothingAway`.
