# Floats as text

## The problem

SQLite 3.52 began to spell floats with up to 17 digits in place of 15. libSQL is 3.45. Text that the old spelling made lies in rows, and not only in indexes:
a JavaScript number in a `TEXT` column is stored as `1.700000000005e+15`, and after an import the same argument became `1700000000005000.0` and found nothing.

## The options

| Option | Verdict |
|---|---|
| Rebuild the indexes, and no more | It mends no row |
| Rewrite the text in rows | Nothing tells a spelled float from text that the application wrote, and 15 digits have lost bits |
| 15 digits for all | Tenants of 0.3.0 have rows with 17, and 15 don't round-trip |
| **Each database keeps its own** | Chosen |

| Where to keep it | Verdict |
|---|---|
| The tenant's settings | Forks, templates, restores and backups would each have to copy it, and an export would lose it |
| The header's version | Each commit overwrites that |
| The header's 20 reserved bytes | The format says that they must be zero, and `VACUUM` clears them |
| A table | Applications and their migration tools would see it |
| **The header's suggested cache size** | Any value is legal, `VACUUM` copies it, and SQLite never writes a negative one. A reader that heeds it caches 2,015 pages in place of about 500 |

Content without the mark has 17 digits, so what 0.3.0 stored needs no migration. An export gets the mark even then, or one write by an older `sqlite3` would make its next import choose 15.

The digits are part of a connection's *layout*, like the page size: set once, and part of the key by which the pool shares connections and statements. So a request pays nothing,
and a constant that was folded for one tenant can't reach one that spells otherwise.

## Wrong guesses

- We meant to use `SQLITE_DBCONFIG_FP_DIGITS`. In 3.55 it does nothing, so we set the field behind it.
- That field doesn't reach JSON, which has 17 digits written into its source. It takes a hook.
- We expected 15 digits to be the same 15 digits. The old versions rounded with the processor's `long double`. Of 60,000 floats in six families, this many were spelled otherwise than by their writer:

| Writer | As text or JSON | Which |
|---|---|---|
| better-sqlite3, with 3.53.2 | 0 | |
| libSQL 3.45.1 | 6 | Near-ties among arbitrary floats. No amount of money, and no time in microseconds |
| `sqlite3` 3.40.1 | 445 | 369 were whole numbers of 16 digits that end in 5 |

Imitating that would take one routine for each old version and processor, and the header names no processor. We didn't. Indexes are rebuilt whatever the digits, so they always agree with their rows.

## What is left

The header names only the last writer. A libSQL file that a new `sqlite3` has vacuumed looks new, and a dump names no version. `--float-digits` is for those.
We thought of guessing from text that looks like a float, and rejected it: `0.142857142857143` is a valid spelling in both.

## An independent test

Twelve tenants of one schema, with 15 and 17 digits, kept their spelling under load, through `VACUUM`, `PRAGMA default_cache_size`, sleeps, moves and restores. A file's own cache size of 2017 is no mark.

Old versions also read some decimals otherwise. Of 30,000 literals of each kind, this many had been stored one bit away from what Paddock reads:

| Writer | Two places | Six places | 17 digits |
|---|---|---|---|
| libSQL 3.45.1 | 0 | 7 | 2 |
| `sqlite3` 3.40.1 | 0 | 3 | 1 |

That too comes of `long double`, and isn't imitated. The floats in 3.40's dumps of these rows all came back exactly.
