# Groups and branches

## The problem

A model that used 0.3.0 as a bookkeeping company would hit two walls. Its directory database got the ledgers' tables, and once it had dropped them, the next `migrate add` failed.
And a fork on which it had tried a migration by hand failed the production deploy, and never went away.

## One count, many plans

| Option | Trouble |
|---|---|
| One plan, where each step names its group | A count is "the first N steps". A pause, a canary or a failure in one group would hold up all later steps of the others |
| Groups by a prefix of the name | Existing names don't follow one, and a branch's name is not its source's |
| A head in storage for each group's plan | The record's announcements, cache, freshness rule and place in backups would all be needed a second time |
| A plan for each group in the cluster record | **Chosen.** The count, the holds and the promises are untouched. All groups share the record's 2.5 MiB |

A tenant's group is in its first head, and never changes. That one rule removes most bad days. Any head has it right, however old, so no failover or listing can be wrong about it,
and every entry of the count's history is of the same plan. Moving a tenant would have needed a count that changes its meaning at some txid. An export and an import with `--has` do the job with what exists.

An order to a writer names its group, since a name may pass to a tenant of another group between a listing and the order. A group with migrations is never removed, so a stale record can only lack one. A worker that meets an unknown group reads the record first.
If the group is still unknown, as when a backup read its record before the group was made, its plan counts as empty. That is the known case of a plan that is older than its tenant.

## Making and deleting one

| Who makes a group | Trouble |
|---|---|
| Only `group create` | Chosen at first, since a typing mistake must not give a successful deploy that reaches nobody. But everybody's first `migrate add --group` failed |
| Only `migrate add` | A group may be wanted for its limits alone, or get its tenant first |
| Every call that names one | An application's slip would make tenants that take no migrations, and nobody reads its answers |
| The commands `migrate add` and `tenant create`, which say so, unless the name is one slip from another group's | **Chosen.** A wrong guess about a slip costs only a `group create` |

Only a group with no migrations can be deleted. A listing can't see an import that is under way, or a backup, and such a tenant's count would pass for one of a later namesake's plan. With no migrations there is no count.
A namesake's revisions go on from the deleted group's, since workers ignore a plan whose revision is lower than one that they have.

At first a delete could beat a creation, and leave a tenant in no group, without that group's limits. No write covers both a head and the record, so each side now writes first and looks second.

| Option | Trouble |
|---|---|
| Each creation registers in the record first | All creations would queue at one head |
| Remove, list again, and put back | Two listings, and a crash between them leaves the tenant with no group |
| The creation deletes its tenant if the group has gone | The admin token may have written to it already, and an import of an hour is lost |
| The delete marks, lists, and removes if still marked. A creation stores its head, and then clears the mark or makes the group again | **Chosen.** The delete waits out the record's cache, so creations read no more than before |

A worker may die between the head and that look. Then [whoever next opens or lists the tenant](bugs/killed-creation-leaves-no-group.md) makes the group again, from the record's list of deleted groups.

## Files

The list in a file goes by names, and two groups will both have a `0001_init`. An import that left out `--group` would have counted the directory's first step as the ledger's, and run the ledger's second on it.
So a list outside `default` has a row with its group's name. Old files have none, and are rightly `default`'s. An import checks that row before it stores anything, and the writer's first look checks it again, which covers templates.

## Limits

Copying a group's limits into each new tenant would have been simpler, but then raising one would mean a write to each of two million cold tenants. They are part of the plan instead, which workers already confirm.
A request reads two of them through one pointer. The others are given to the engine when the plan changes.

## Branches

A branch follows an empty plan, and has no count. A hold that never ends was the alternative, but each rule about holds, and the status, would have needed an exception.
Its export has the row `(perhaps more)`, since the usual thing to do on a branch is to run the next migration by hand. For the same reason a plain fork of a branch is refused.

Paddock doesn't fill in other tools' tables for the steps that it ran. Drizzle's goes by the times in its journal file, which Paddock doesn't keep, and a guessed time could make it skip the very file that is being tried.

## Expiry

| Option | Trouble |
|---|---|
| Scan all heads | Millions of reads to find a few branches |
| A list in the cluster record | Each fork would make all workers read the record, and would restart every sweep |
| The sweep time of the branch's own head | The janitor leaves open tenants alone, so writers would need a second way, and all that plans a sweep time would have to know |
| A head of its own, with only a sweep time | **Chosen.** Both kinds of storage already index those. It leaves one empty head behind, as a deletion does |

The reminder is stored before the fork begins, so a kill between the two leaves a reminder with no branch, and never the reverse. It decides nothing. The janitor deletes a tenant only if that tenant's own head
has an expiry which has passed by two machines' clocks, and it deletes by id. So a later tenant of the name is safe, and so is an undeleted branch, which has no expiry.

A large fork may take longer than a short expiry. So a reminder that finds no branch comes again, at the growing intervals that the janitor uses for late uploads, for about a day.
Backups don't hold reminders. A restore of the cluster makes each again, before the branch's head.

## What it costs

`tenant list --group` and `migrate status --group` read all heads, even for a group of one. An index by group would be a second write that can't be atomic with a creation. `--prefix` reads only its own names.

Among 10,000 tenants, on a machine that was heavily used, listing a group of one took 0.17 s and listing a prefix 3 ms. At that rate a group takes over half a minute among two million.
There, 500 branches with an expiry of 5 s were made in 2 s, and all were gone 10.5 s after the last. The janitor looks every 5 s.

## What an independent tester (a model) found

Two bugs: [a branch of a cold tenant lacked its migrations](bugs/branch-of-cold-tenant-is-behind.md), and [a branch's file could take a group's first migration twice](bugs/branch-file-repeats-first-migration.md).

Files and dumps that crossed groups, with and without goose's table, were refused, held, or took what `--has` left. drizzle-kit, Prisma, Kysely, goose and Atlas each rebuilt a parent table on a branch, and the source then took its own migration.
A branch that is imported with `--has` naming the latest migration is held once, at the next deploy. That stays, since `--has` can't name a migration that was tried on the branch and isn't added yet.

Three workers and a store were each killed twice, while two groups swept and 956 branches were made with expiries of 1 to 6 s. All branches were gone 8 s after the last, and all 300 tenants had their own group's rows.
A worker that was paused while a group was made answered rightly at once for that group's tenants.
