# Keeping the values of another SQLite

A *mend* is what the code now calls a repair. This extends [floats as text](float-digits.md), and replaces the rules in [stale indexes](stale-indexes.md) for which indexes are rebuilt, and how.

## The problem

Some values are computed at each read: the default in a row from before its column, a virtual column, a view. Versions of SQLite disagree on them.
We ran 3.28.0, 3.40.1, 3.42.0, 3.43.0, 3.45.3 and 3.46.0 to find where. That the old rounding began with 3.29 is from memory.

## The choice

A database has a *dialect*: its digits and a few habits, marked in its header. Habits count only once its stamp says that it is settled, which happens at level 3.
Content that reads the same either way settles with its next commit. A transaction gets its stamp when it begins, so a level that rises meanwhile settles nothing unchecked.

Content that 0.4.0 wrote last may have got a column from 0.3.0 or from 0.4.0. A plain index or an FTS5 index on it tells which. So does a cluster that 0.4.0 founded and that was never restored into, [or one that was restored from such a cluster](bugs/restored-cluster-alters-added-column.md). An export notes the verdict in its header.
Failing both, a default reads as its author spelled it. New columns read so too, as they do in libSQL's replicas.

A mend checks every index that isn't provably steady, and rebuilds only the wrong ones, each in its own commit, or [in several](bugs/large-search-index-or-key-stays-wrong.md). Commits to stale content keep its stamp, so a mend can begin again after any of them.
SQLite's check doesn't count a partial index's entries, so we do.

Two fixes don't wait for the level, since 0.4.0 reads their results alike, and what it did was damage: an `UPDATE` keeps the stored columns that it doesn't concern, and FTS5 deletes a float by its tenant's digits.

## What the first design got wrong

It took a rebuild for harmless, and so rebuilt on any doubt. Its tests asked whether wrong tenants became right, and hardly whether sound ones stayed so.
But an application may [fill a search index itself](bugs/mend-overwrites-applications-search-index.md) or [set a PRAGMA](bugs/mend-breaks-index-under-case-sensitive-like.md), and a rebuild that doesn't fit [ends in a drop](bugs/mend-drops-sound-unique-constraint.md).
Now a mend needs proof. An error is none, and neither is a mismatch that triggers or a PRAGMA could explain. From level 4, [no PRAGMA can](stored-like.md).
It also [changed what imported tenants read](bugs/finish-alters-added-column-of-imported-tenant.md) on a guess, and [ended open transactions](bugs/finish-ends-open-transactions.md).

## What is left

- [An earlier import's default](bugs/earlier-import-keeps-altered-default.md) may stay wrong, where there is no proof.
- An FTS5 index that has no content to compare with is [mended only for deleted rows](bugs/contentless-search-index-stays-wrong.md).
- Virtual columns and views keep the functions of 0.4.0, such as its exact `pow`, also in tenants of 0.3.0. Those that it has written keep [its `abs`](bugs/upgrade-changes-abs-of-negative-zero.md) too.
- A file keeps its old rounding only if its schema rounds. Otherwise queries round as Paddock does.
