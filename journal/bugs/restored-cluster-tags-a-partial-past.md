# A restored cluster tagged a group at a time whose deleted tenants it lacked

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it by reading the code, and then on the real program. No release had it.

**Symptom.** Three tenants existed at some time, and one was deleted afterwards. The cluster was backed up and restored, and the group was then tagged at that time.
`paddock query --at` gave the rows of two tenants, and no error. The same tag, made before the backup, rightly ended in `OUT_OF_RANGE`.

**Cause.** A restore brings no deleted tenants. It counted those that each existing tag lacks, but left the group's history open to new tags.
By reading, a new tag would also have taken a missed tenant's older copy for its content at that time.

**The fix.** A group's tag was already refused for a time whose history some tenant may have lost. A restore now moves that bound to its own time, for every group.

**The price.** If a region is lost after a month's end and before its tag, the group can't get that tag. Each tenant still can. Allowing it would need a count of the deleted tenants, and a backup never sees those that came and went between its runs.

**The test** is `TestARestoredClusterTagsNoGroupAtATimeBeforeTheRestore`, which failed before.
