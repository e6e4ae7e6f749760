# The cluster's level rises by itself in the middle of an upgrade

Status: fixed
Area: cluster
Severity: outage

**Found** by a history check that rolled from 0.5.0 and back, while it deleted and undeleted tenants. No release had the bug.

**How it shows** With nobody having finished the upgrade, a new worker logs that it has heard of level 4. Every node that still runs 0.5.0 then exits, and can't be started again.

**Cause** A reader of settings took their first byte as proof of the level, before it had read the rest. The record of a deleted tenant that has been swept has a hash in place of its settings, and the janitor reads that and ignores the error.
One hash in 256 begins with the byte of the new format. That was the only code which could raise the level with no order. The hash itself wasn't recovered from the run.

**The fix** Only settings that have been read to their end prove a level.

**Tests** `TestOnlyWholeSettingsProveALevel`.
