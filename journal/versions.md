# Which version of a migration a database took

A rollback restores the tenants that it can reach. The bad version lives on in earlier commits, forks, deleted tenants, templates, exports and backups, and each of those once came back counting as amended.
We had mended those paths one at a time, by comparing the time of a copy with the time of the amendment.

| Option | Why not, or what it costs |
|---|---|
| Compare times at each way in | Each new way in needs its own rule, and a fork or a file has no such time. It also held tenants that rightly keep a first version |
| Hold whatever has another version than the plan | Most amendments mend SQL that failed on a few tenants, and the others rightly keep what they took |
| One number for each tenant: the plan's revision when it last migrated | It forgets the version of an earlier step, and revisions repeat after an old copy of storage |
| A row in the tenant's own list | Its SQL can remove rows, and a cold tenant's head wouldn't show it |
| **Marks in the standing** | Chosen. Up to 8 bytes for each migration that was amended or rolled back, and none for the others |

A step has a digest of its SQL once it is amended, and a random number once it is rolled back. A tenant that takes it keeps both. Content that has the step and neither mark took other SQL, before the rollback, and is `outdated`.
The order of the rollback and the amendment doesn't matter. Either alone holds nobody, so a restore still undoes a rollback.

The hold isn't stored. It follows from the plan and the standing wherever the two meet: at a write, in a query, in the status. A standing already goes wherever its content goes, so no way in has code for it.
An export repeats the marks in its list, as it does the count.

The second mark is there because of a wrong first design, in which a rollback condemned the digest. A fleet that was rolled back, resumed unchanged, and amended months later for one stuck tenant would have been held whole.

## What it doesn't cover

- Marks wait for level 3, since 0.4.0 would drop them. Until then a rollback only names the copies.
- Since 0.6.0 an amendment without `--keep` notes a rollback itself. Before that, a rollback by hand, or by the command of 0.4.0, told the plan nothing. Then only that tenant's own past is known to be outdated, from its timeline, and `backup restore` still compares the snapshot's SQL with the cluster's. A restore of the cluster [marks the copies that may lack one](bugs/restored-cluster-misses-unnoted-rollback.md).
- Another tool's table doesn't say which version that tool ran. We count it as current, since otherwise every template that is built with the tool would be held for ever after one rollback.
- A rollback that is given up, or undone on every tenant, stays noted. A later amendment holds all those tenants, and each needs `release --has`. A `resume` could clear the note, but then `resume` before `amend` would let bad copies pass.
