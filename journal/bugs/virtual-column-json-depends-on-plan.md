# A virtual column's JSON is JSON or a string, depending on the plan

Status: fixed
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

**A second mend, which we dropped at first.** It left expressions as they are, so collations and searches of an index were untouched. It acted only on a virtual column that may hold JSON, as an argument of a function that looks at subtypes:

- The column was computed from its row, with `Parse.pIdxEpr` emptied meanwhile. A partial index's constant didn't stand in for it, nor did an index on `coalesce(list, 0)`, and no index covered it past a table's 63rd column.
- Flattening a view passed `EP_SubtArg` on to the column.
- With a `GROUP BY`, `subtype(list)` went through the sorter beside the column, and `OP_SetSubtype` put it back.

We ran 33 queries under 10 sets of indexes, with and without a rowid. They had covering and automatic indexes, `OR`, outer joins, views, `GROUP BY` and `ORDER BY`. Each gave one answer under all 20 schemas, where 28 of them had failed under some.
The cases for the first mend's harms still passed. `EXPLAIN` was unchanged for 2,640 statements whose columns were plain or stored, or virtual without JSON, or that called no JSON function on such a column.

We dropped it because it wasn't whole, and because no mend can both end the bug and keep every answer that 0.3.0 gives without an index:

| Query, on a table with no index | 0.3.0 gives | What one answer for all plans costs |
|---|---|---|
| `json_group_array(list)` with `GROUP BY firm` | Strings, from the sorter | An index on `firm` gives JSON today. The mend chose JSON, which changes what stored views and triggers give without that index |
| The same with `GROUP BY id` | JSON | Choosing strings for every `GROUP BY` would break this one |
| `json_array((SELECT list FROM t ORDER BY firm LIMIT 1))` | A string, from the sorter | This still depended on the plan. With `ORDER BY list`, which gives a string under every plan today, it began to |
| The same with `ORDER BY id` | JSON | Clearing the subtype of every sorted subquery, as SQLite does for other JSON, would break this one |

Its code and tests are in commit 6cd5f705. It also took over 100 lines, which is more than the first mend. What we didn't try is to carry the subtype through the sorter of such a subquery. With no `OFFSET`, the row that enters it last is the answer, so one register would do.
A window, or a subquery in `FROM` that isn't flattened, gave a string under every plan that we tried. Around a subquery, `json()` must go outside: `json((SELECT list ...))`.

**The fix** is that second mend, with two additions. We were wrong to ask that it keep every answer of 0.3.0: where two plans disagree, one of them must change. What counts is that the query's text alone decides.

- A subquery for one value that has an `ORDER BY` always gives a string. That is SQLite's own rule for all other JSON, in 3.54.1 too, and its trunk extends the rule to virtual columns.
  Carrying the subtype through the sorter would have been more code, to keep an answer that SQLite's next release takes away. The changelog tells users to write `json()` around the subquery.
- Queries chosen by hand had missed a case, so we crossed 13 sources, 9 values and 18 shapes of query, and ran those 2,106 under ten sets of indexes.
  One shape still failed: `json_group_array(list ORDER BY list)`. SQLite then computes only the order's copy of the column, which hadn't asked for its subtype. Now it does.

`TestNoIndexChangesTheJSONOfAVirtualColumn` is that comparison, and `TestJSONOfAVirtualColumnIsTheSameUnderAnyPlan` says which answer is the right one.

**The deleted case** "JSON from a virtual column, under any plan" was rightly deleted, in the judgement of a model that had no part in it: it demanded a string through a flattened subquery, which was one of the harms, and JSON beside a window, where 0.3.0 gives a string. Its terms for an index and a `GROUP BY` are right, and are back in those tests.

**A second check.** An independent tester (a model) ran 594 statements under five sets of indexes, before and after the fix. Collations, affinities and what stored triggers wrote were the same, and no index changed an answer.
One change wasn't foreseen: the `value` of `json_each` is a column with a subtype too, so a sorted subquery now always returns it as a string. That also went by the plan before, so it stays, and the changelog names it.
