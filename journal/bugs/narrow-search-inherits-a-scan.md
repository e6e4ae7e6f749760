# A search for a few rows kept the plan of a search for all of them

Status: fixed
Area: sql
Severity: minor

**Found by** an independent tester (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** On an analysed table of 200,000 rows, `kind = 2 AND name LIKE 'n%'` rightly used the index on `kind`. From then on so did `LIKE 'n19999%'`, which took 17 ms where 0.3.0 took 14 µs.
A search box sends exactly that sequence. Ranges did the same if the keys shared their first 15 bytes, if a year such as `'2030'` was compared with dates, or if a price came as text.

**Cause.** A tenant remembers one plan for each class of arguments, and the class only imitates SQLite's estimate. It ignored a pattern's prefix, a column's affinity, and the ends of long keys.

**Of the same kind.** Two literals lost their meaning to the planner when they became parameters. `-5` became `-?`, of which it makes no estimate (10 ms for 18 µs). With `ESCAPE ?`, `LIKE` uses no index (16 ms for 20 µs).

**Fix.** Once a run has taken over 16,000 steps, its class is planned anew for each run, as all were in 0.3.0. The searches above now take 23 to 44 µs on a busy machine. A sign is part of its literal, and an escape stays in the text.

We weighed teaching the classes each of these cases, but the next gap, such as two columns that go together, would have cost as much. What remains is one long run for each class after a tenant wakes, and poor plans of under half a millisecond.

**Test.** `TestANarrowSearchDoesNotInheritABroadOnesPlan`.
