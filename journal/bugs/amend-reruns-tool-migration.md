# An amendment made tenants run a migration that their tool had applied

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After a harmless `amend`, a cold import from Drizzle ran `amount * 100` again.

**Cause.** The tool's table was compared with the hash and the marks of the present SQL only.

**Fix.** A step keeps those of every version that an amendment replaced. For one that was amended by an earlier release they are gone, and the unmatched row holds the tenant, unless the tool is goose or dbmate and no step has its mark any more. See [the count of migrations](../levels.md).

**It came back** before 0.6.0 was released. [No tool's table counts](../declared-migrations.md) any more, so the earlier hashes seemed needless, and were deleted. But the table must still hold a tenant, and an amended step's row matched nothing. An independent tester (a model) showed it with Drizzle and goose.
A step keeps them again, in the form that 0.5.0 reads. [A wider rule](edited-file-reruns-after-declaration.md) covers texts that the plan never had.

**Test.** `TestAToolsVersionOfAnAmendedStepHoldsItsTenant`.
