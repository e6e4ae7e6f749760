# --at-txid 0100 restored txid 64

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model), with `tenant restore`.

**Cause** pflag reads a whole number with a leading zero as octal. Sizes had a like trap: `1,5GB` was 15 GB, and `0.5` the default.

**Fix** Every whole-number flag is read in base ten, by one wrapper over the whole tree of commands. A size with a comma, or of less than a byte, is refused.

**Test** `TestMovingIn`, in `e2e`.
