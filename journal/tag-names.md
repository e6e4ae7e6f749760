# What a tag's name means

**The problem.** Reads, writers and backups each chose among their own rows, and took the earliest. So one name gave different books [under a hold](bugs/legal-hold-turns-tag-into-deleted-one.md), [in a backup](bugs/backup-gives-deleted-tag-for-its-replacement.md) and [in a fork](bugs/one-tag-name-means-two-tenants.md).

**The choice.** `tags.Resolve` decides for all of them. A name means the tag that is in force, or else the one that a hold keeps. If there are several, it is refused. Each tag also has a unique name, with a hash of its id and its tenant's, so nothing new is stored and old tags have one too. A writer knows only its own tenant, so the worker that takes a call resolves the name first.

**Options that we turned down,** without building them.

- *The earliest tag keeps the name, everywhere.* A name would never stop working. But whoever had just closed a month would silently export another customer's books, and a query across the group would disagree with the export.
- *Refuse a group's tag whose name is taken.* That needs a look at every tenant, and a group's tag takes two seconds at any size.

## A tag's bytes

A group's tag may be sealed in the cluster, and later exported from a backup that has it as pending. Both must give [the same file](bugs/restored-tag-fails-its-proof.md). So the export cuts the plan of migrations back to when the tag was made, which every copy of the record with that tag can do.

We first meant to date the added rows with the tag's time. But an idle tenant's tags share one image, and would then have needed an export each. The date is a constant, and a row's `recipe` says whether its image can be shared.

Two inputs can still change before the sealing. An operator may declare that a tenant had more migrations than were counted, and hiding that would let an import run one twice. And the plan has only a step's latest amendment, so one that changes again can't be cut back exactly. A copy of the plan in each tag would mend the second, but would grow the cluster record by tags times steps.
