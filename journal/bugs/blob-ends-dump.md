# The shell refused a dump with a large blob in a first column

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). The dump had a blob of over 32 KiB, and later a `CHECK` with a string in double quotes. 0.2.0 loads it: it came with [the refusal of such strings](quoted-name-becomes-text.md).

**Cause** The shell sends a large blob as an argument. The writer takes `VALUES(?` for a program's statement, so the dump ended there, and later definitions were strict.

**Fix** The shell writes `(?)`. The writer's rule is unchanged, so 0.2.0's shell still gets the error from a newer cluster.

**Test** `TestARowWithALargeBlobStillLooksLikeADumps` in `internal/clients/shell`.
