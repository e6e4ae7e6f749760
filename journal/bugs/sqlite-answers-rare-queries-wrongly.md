# SQLite answers a few rare queries wrongly

Status: open
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who ran the tests that SQLite's trunk has gained since 3.55.0 through a cluster. Release 0.3.0 is wrong in each of these too.
None damages a file. [The others that this found](sqlite-stores-and-answers-wrongly.md) are mended.

| What is wrong | How to avoid it |
|---|---|
| JSON from a virtual column is a string or JSON inside another JSON function, depending on the plan | Wrap it in `json()` |
| A subquery in `FROM` that reads a column of an outer query's subquery loses that column's affinity and collation | Compare with a value of the column's type, and name the collation |
| In a join of three tables in brackets, a `USING` column that the middle table lacks is read from the wrong table | Join with `ON` |
| `RETURNING` on an `INSERT` into a view ignores its columns' affinities. Into FTS5 or an R\*Tree it gives the rowid -1 | Read the row afterwards, or use `last_insert_rowid()` |
| A window that is based on one declared after it ignores that one | Declare the base first |
| Two windows with the same order may see tied rows in different orders | End the order with a unique column |
| A sliding `sum()` can be inexact once its values have passed 2^53 | |
| `json_valid(x, 8)` passes some JSONB with broken escapes | |
| `printf` can round the last digit the wrong way at 15 digits or more | |

**Why it is open.** SQLite's fixes for these add kinds of expression, or reorder whole passes of the compiler, which is more than a patch of translated code can do safely.
The next release of SQLite has them all. The expected failure shows the first five.
