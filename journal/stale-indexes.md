# Rebuilding the indexes that another build computed

## The problem

An index on an expression holds what the expression gave when the row was written. [Exact math](math.md) changes that, and so does nearly every release of SQLite:
3.55.0 alone changed `substr`, `format`, `CAST`, date modifiers, JSON paths and the reading of long decimals. A lookup in a stale index misses rows, and a unique one lets duplicates in.
The old content isn't only in tenants. It is in their history, in backups and in templates, for years.

## Where the version is kept

| Place | Verdict |
|---|---|
| The tenant's settings | Each of fork, restore, template and backup would have to carry it, and history would need it for every txid |
| A table or a view in the database | Users would see it, and every tenant would need a commit to get it |
| The reserved bytes of SQLite's header | `VACUUM` zeroes them |
| **The header's "version that wrote last"** | Chosen. SQLite writes it in every commit, so it costs nothing and goes wherever the content goes |

We write SQLite's version plus 900, so that a file from a real SQLite of the same version doesn't pass for ours. An update of SQLite changes the number by itself.

The price is a rule: nothing may write to stale content before the rebuilding, or it would be stamped as sound. So the engine refuses every run on it, in the one place where
a run gets its connection. The tenant then rebuilds, and runs the request again. We first meant to hook into the wait for migrations, but that is skipped when there are none, and
a restore can come between it and the request. The one writer outside that place is the edit by which exports and backups list their migrations. It keeps the old number.

## Which indexes

Rebuilding every index with an expression or a `WHERE` would have made most ORMs' tenants read whole tables at their first request. A list of the functions that changed would be wrong at the next release.
So there is a short list of what is steady, and all else is rebuilt. The judgement is made from the schema's text, as it is read anyway, and only while the number is old.

## When the rows no longer fit

| Way | Verdict |
|---|---|
| Keep the old index, or one with duplicates | Wrong answers |
| Make the index an ordinary one | More duplicates get in, and nobody is told |
| Refuse the tenant's SQL | Safe, but an outage for one index. Kept for the index of a constraint, which can't be dropped |
| **Drop it, and refuse the table's inserts and updates by triggers** | Chosen. It needs no state outside the content, and the error says what to do |

The rebuilding is one commit, since its first write stamps the file. It ignores the tenant's limits on size and time, or it might never end, and it outlives the request that set it off.

## What held

An independent tester (a model) had 0.3.0 store tenants, upgraded, and checked each one's first use: by a read-only token, in a read transaction and a concurrent one, over its size limit, after a fork, a fork and a restore of the past,
an export and import, `restore-cluster`, and with the writer killed during the rebuilding. Each found its rows and passed `integrity_check`. A full disk wasn't tried.
The advice for a dropped index worked as it stood. That of the 409 left out how to tell that the file is mended, and that the tenant must be deleted before its import, and now says both.
