# A tenant that was deleted during a run was set aside as of the run before

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), who tried to break [an earlier fix](aside-lacks-last-commits-before-deletion.md).

**How it showed.** A tenant was deleted after a run had listed it, and before the run had copied it. Its copy lacked all commits since the previous run, and no later run fetched them.

**Cause.** That fix fetched a deleted tenant only where the listing showed the deletion.

**Fix.** One function now handles every copy that a run replaces or drops.

**Test.** `TestATenantThatIsDeletedDuringAPassIsSetAsideWithItsLastCommits`.
