# A deleted tenant is refused to an undelete up to a second before its retention ends

Status: fixed
Area: tenants
Severity: refusal

Found by a developer, when `TestUndelete` failed: with a retention of 1 s, an undelete 27 ms after the deletion got 404.

**Cause** A deleted tenant's record keeps the time of the deletion in whole seconds, rounded down, and the retention was counted from that.

**Fix** It is counted from the end of that second, which is when the janitor was already due. That cost nothing.

**Test** `TestATenantIsKeptForAllOfTheRetention` in `worker/tenant/deleted`.
