# A tenant that was behind took writes, which its migration later converted

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model). A cold tenant had a duplicate, so a migration to cents failed on it after `migrate add` had succeeded. The application wrote 700 cents.
After the documented repair and `migrate retry`, the row held 70,000. A restored tenant's row was likewise multiplied at its release. Every release had it.

**Cause** Only an import of unknown content refused writes. Every other tenant that lacked a migration was taken to be harmless, because its own content was consistent. Its application had moved on.

**Fix** One rule, judged at each commit: [a tenant that is behind refuses its application's writes](../behind.md).

**Test** `e2e/migrations_behind_test.go`, `behind_test.go` in `internal/worker/tenant/migrate`, and `TestEveryReleaseKeepsItsLevelsAndHolds` for the tenants that earlier releases left so.
