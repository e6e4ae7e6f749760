# A rotation just after an alias had moved left tenants under its earlier key

Status: fixed
Area: operations
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** The rotation ended and the backup followed, but without the alias's earlier key some tenants couldn't be read.

**Cause.** An alias of AWS KMS is eventually consistent, and no record said which key had really wrapped it.

**The fix.** Each record notes that. [The count](../earlier-master-keys.md) goes by it, moves the keys that strayed, and refuses a late wrapping under the released key. If the alias hasn't moved at all, the status asks to keep its key for five minutes, and never calls it free.

**The test** is `TestKeysThatAnAliasLedAstrayAreMovedBeforeItsEarlierKeyIsReleased`.
