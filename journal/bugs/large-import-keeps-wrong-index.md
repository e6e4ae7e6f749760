# A large import kept an index that disagreed with its table

Status: fixed
Area: imports
Severity: wrong

**Found** by a reviewer (a model). A file of over 256 MiB had one wrong entry in a unique index. It was imported, a lookup missed the row, and a duplicate key was committed.

**Cause** Files of that size got only `quick_check`, to save a random read for each entry.

**Of the same kind,** at any size: SQLite's check leaves a table at a virtual column that fails, so any of that table's indexes could be wrong.

**Fix** Where SQLite hasn't compared an index, the import scans it and its table once each. It compares checksums of their entries, and each entry with the one before, for its order and for a duplicate key. It also counts a partial index's entries.
If that shows a fault, SQLite's own check of the table has the last word. The checksum took integers for floats, and so overlooked a change in the last bits of a large one. It is now exact.

**Cost** These are imports of 481 MB, with 3 million rows and two indexes on random values, on a busy machine:

| Check | Time |
|---|---|
| `quick_check` alone, as it was | 2.7, 3.0 and 3.0 s |
| `integrity_check` at every size, which we built first | 32.5 s, in one run |
| **`quick_check` and the scans** | 7.3 and 7.6 s |

Checksums alone, as in the reviewer's patch, see neither an index's order nor a duplicate.

**Tests** `TestNoKindOfWrongIndexPassesTheCheckAtAnySize`, and the property `TestEverySoundIndexPassesTheCheckAtAnySize`.
