# SQLite 3.55.0 stored or answered wrongly in over twenty ways

Status: fixed
Area: sql
Severity: loss

**Found** in part at [the move to 3.55.0](../sqlite-build.md#the-move-to-3550), which left five. An independent tester (a model) found the rest with the tests that SQLite's trunk has gained since.
Only those marked * were new in 3.55.0.

| These stored something wrong | Our mend, in `core/corrections_write.go` |
|---|---|
| `UPDATE OR REPLACE` on a `WITHOUT ROWID` table let a duplicate into a unique index, if a trigger kept the other row | The second check jumps to the error |
| `INSERT ... SELECT *` left rows out of an index, between `WITHOUT ROWID` tables with different keys | A primary key is copied only to a primary key |
| An `UPDATE` of a table that refers to itself and has an index on an expression failed as corruption | Such a table's keys are always deleted and inserted again |
| An `UPDATE` by a partial index used stale values after a trigger or a cascade | The index's condition gives no constants there |
| A trigger that deleted a long key and then inserted read the wrong overflow pages | The cursor forgets them |
| An index, check or generated column on a JSON function saw a new row's `json()` otherwise than the stored row's (* for partial indexes) | They get a copy without the subtype |
| `CREATE TABLE AS` of a compound of casts declared `NUM` (*), and stored its first rows unlike later ones | It keeps an affinity that all terms share |
| A trigger's `SELECT` ignored `ORDER BY` | It is compiled as an ordinary one |

| These answered wrongly | Our mend, in `core/corrections*.go` or the generator |
|---|---|
| `IN` (*) and `HAVING` on a `FULL JOIN`'s column that is text on one side | Its values are compared one by one |
| A `DISTINCT` aggregate with a `FILTER` | Its loop skips no rows |
| A row `IN` a `DISTINCT`, or in a compound that ends in `VALUES` | The first loses its `DISTINCT` with its columns, and the second drives no index |
| A `UNION` in a trigger, sorted by another collation, lost rows | Every `SELECT` is checked for that |
| A condition on a `UNION`, `EXCEPT` or `INTERSECT` of different affinities | It isn't pushed down if it reads such a column |
| A view's subquery beside an `OR` on two indexes missed rows | Flattening keeps the mark of a subquery |
| An aggregate of an indexed cast or `COLLATE` | It is computed, and not read from the index |
| `min()` or `LIMIT` over an `IN`, in another collation | The rows are sorted |
| A subquery with `DISTINCT` in a compound, and an `OFFSET` past its end | It gives NULL |
| A window over `GROUP BY` a constant integer | The constant isn't read as a column's number |
| JSON from an aggregate became a string in a query with a window function | It is passed through `json()` |
| `GROUP BY` with over 127 values to a row | Such rows take the general sort |
| `json_each` on the right of a `RIGHT JOIN` read another value's bytes | It copies its argument |

**Cost.** SQLite's own fix stops pushing any condition into a compound that has one column of mixed affinities. We first did the same, and a comparison of plans showed the price:
`WHERE account = ?` on a `UNION` of `cents` and `-cents` would scan both tables. So only a condition on the mixed column is held back.

A `RAISE` among a sorted `SELECT`'s columns can still fire for a row that the `LIMIT` drops, as on SQLite's trunk. The manual gives the form to use.

**Tests** `TestBugsOfSQLiteAreMended` and `TestReplaceThatATriggerStopsLeavesKeysUnique`. Each mend's case was seen to fail without it.
