# SQLite answered a few rare queries wrongly

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who ran the tests of SQLite's trunk through a cluster. Release 0.3.0 is wrong in each of these too.
We first left most of them open, as more than a patch of translated code could do. That was too timid: none needed a refusal, or an optimization turned off for common queries.
[The others that this found](sqlite-stores-and-answers-wrongly.md) were mended first.

| What was wrong | Our mend, in `core/corrections*.go` |
|---|---|
| `RETURNING` on an `INSERT` into a view ignored its columns' affinities, and into FTS5 or an R\*Tree gave the rowid -1 | It runs after the insertion, with the affinities |
| A subquery in `FROM` lost the affinity and collation of an outer subquery's column | A query's `FROM` gets its types before its expressions |
| In a join of three tables in brackets, a `USING` column that the middle table lacks was read from the wrong table | The merged column goes before the first table that has it |
| The first window of a `WINDOW` clause ignored a base that was declared after it | It is looked up at its use. Any later window is still refused for that |
| Two windows with the same order saw tied rows in different orders | They are computed one after the other |
| A sliding `sum()` stayed a float after its last real number had left | The integers' sum is kept beside it |
| `json_valid(x, 8)` passed some broken escapes | It checks their digits |
| `printf` rounded twice at 15 and 16 digits | It computes 17 digits there, which SQLite doesn't round |
| An index on `jsonb(x)` lost rows after `json_set` | An edit's result isn't cached |
| `REGEXP` misread `a+?`, `a+*` and `[+-]`, and `regexpi` some escapes and ranges | As on the trunk |
| `'start of'` and `'weekday'` dropped the zone of a time with no date, and `'weekday 10e-1'` went backwards | As on the trunk |

The last three turned up only in a second run, or in the trunk's log. The first run had skipped every statement with a `$`, and so every JSON path. The reference had no `REGEXP`.

We also mended [the JSON of virtual columns](virtual-column-json-depends-on-plan.md), and took that out again, since it made other answers wrong.

**What still differs from the trunk**, besides that, is no wrong answer. A `sum()` that overflows is an error, as SQLite 3.55.0 documents. `json()` of malformed JSONB may give malformed text, as it documents too.

**Tests** `TestBugsOfSQLiteAreMended`, where each case was seen to fail without its mend. We also compared 18,000 statements of the trunk's tests, and 20,000 generated ones aimed at these mends.

**A second reading.** Another independent tester (a model) read all the mends, and compared about 4,600 generated statements with 0.3.0: ORMs' nested JSON, windows, triggers, `RETURNING`, joins, and `printf` and `round` of money.
It found no memory error by reading, and injected no failures of memory. Besides the mend that was taken out, one was faulty: `inheritFlags` took cubic time in a chain of `COLLATE`s, 0.4 s for 900 of them, and now looks only one level down.
`SELECT *` of a join in brackets with `USING` often had a column too many in 0.3.0, and now agrees with the same join as a subquery. 2,500 patterns of `REGEXP` agreed with Python's.
No plan of an ORM's query got worse. Of the forms that did, an application is likeliest to send a condition on a `UNION`'s column that is `NULL` or an expression in one term. That now scans, and `UNION ALL` avoids it.
