# A kept plan for a partial index takes 100 for 100.0, and misses rows

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it by reading, and showed it with plain use. 0.4.0 has it too.
An index had `WHERE cents / 100.0 <= 5`. Once a statement with `cents / ? <= 5` had run with the float 100.0, it used that index for the integer 100 too, and for the literal `cents / 100`. A `SELECT` missed the row with 550, and a `DELETE` left it.

**Cause** A plan is kept with guards on the arguments that it was made for. Those compared an argument with the index's literal as SQL's `=` does. But 100 and 100.0 divide differently, and are different text. SQLite itself asks for the same type.

**Fix** `core.Equal` now asks for the same type too, which removed its case for numbers. It is the only comparison of guards, hints and classes of arguments. It costs nothing, since SQLite never made such a plan for the other type.

**Why the tests missed it** The property test that compares shared statements with plain SQLite has partial indexes, but none whose condition tells an integer from an equal float.

**Test** `TestAPlanForAPartialIndexServesOnlyArgumentsOfItsLiteralsType`.
