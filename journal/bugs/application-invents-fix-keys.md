# An application can store the key of a fix that it never had

Status: open
Area: tenants
Severity: minor

**Found** by the guard's author, and shown by an independent tester (both models). Until a tenant's first fix, its own token may create `libsql_fixes` and fill it in the same transaction.
With a fix's key and digest there, the fix reports that the tenant had it already, and changes nothing. With another digest it fails there with `KEY_REUSED`. No other tenant is affected.

**Why it stays open.** That is just what loading a dump does, and a dump that lost its keys would have its fixes apply twice. Signed keys would fail likewise for a file that moves to another cluster, and could still be copied from one tenant to the next.
The token gains nothing by it, since it could as well undo the fix afterwards.
