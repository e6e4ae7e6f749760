# A virtual column's JSON is JSON or a string, depending on the plan

Status: open
Area: sql
Severity: wrong

**Found** by an independent tester (a model), with the tests of SQLite's trunk. Release 0.3.0 and plain SQLite do the same.

With `list AS (json_array(n))`, `json_array(list)` gives `[[1]]` where the column is computed on the spot. It gives `["[1]"]` where the value comes from an index, a sorter or a window,
since those don't keep the subtype that marks it as JSON. `json(list)` is right under every plan.

**A mend that we took out.** 285e3f4b replaced such a column by a `CASE` over its definition, and made it a string through any view or subquery. A second independent tester (a model) showed that this did more harm than the bug:

- The `CASE` lost the column's collation. `json_object('n', count(DISTINCT email))` counted `a` and `A` as two in a `NOCASE` column, and `max`, `min` and `nullif` were wrong too. It lost the column's index as well.
- Views and triggers that 0.3.0 had stored changed their meaning. A trigger that read the column through a view wrote `{"t":"[9]"}`, where 0.3.0 and SQLite 3.54.1 write `{"t":[9]}`.
- The definition was copied twice for each level. A chain of 16 virtual columns needed over 256 MB.

`TestBugsOfSQLiteAreMended` now has a case for each of the first two. SQLite's trunk only keeps such a column from being read from an index, which we will get with its next release.
