# A snapshot paired a bad migration's rows with the amended plan

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A migration was rolled back and amended during a `backup run`. The restored cluster had the corrected SQL, and a tenant with the bad version's rows.

**Cause.** A pass reads the cluster record after the tenants, which is safe only while plans merely grow.

**Fix.** A pass that finds an amendment between its two reads starts again, and keeps the files that it has copied. A part of a continuous backup that is behind, or a missed tenant's earlier copy, can still be older than the plan. The status and the snapshot name those.

**Tests.** `TestAPassGoesOverTheTenantsAgainAfterAnAmendment`.
