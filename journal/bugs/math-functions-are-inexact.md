# `pow`, `exp` and the logarithms answer otherwise than SQLite's

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who compared each built-in function with SQLite 3.53.4 on glibc.

| Expression | Paddock | SQLite |
|---|---|---|
| `ceil(pow(100, 1.5))` | 1001 | 1000 |
| `floor(log10(1e15))` | 14 | 15 |
| `pow(1.05, 12)` | 1.7958563260221292 | 1.79585632602213 |
| `exp(709.7)` | Infinity | 1.65e308 |
| `ln(5e-324)` | -709.09 | -744.44 |

The trigonometric functions often differ in the last bit too. An index on such a value then disagrees with its table in the other program. With one on `principal * pow(1 + rate / 12, months)`:

- `tenant import` refuses a sound file with `BAD_DATABASE`.
- An export fails `integrity_check` in `sqlite3` 3.40.1, where a `DELETE` says "database disk image is malformed".

**Cause** `core/sqlite3.go` gave SQLite the functions of Go's package `math`, which are less exact than a C library's. `math.Pow` multiplies repeatedly, and `math.Log10` scales another logarithm. The last two rows are from its assembly for amd64.

A fix changes the values in the indexes that tenants already have on such expressions, so those would need a `REINDEX`.

**Tried** An exactly rounded `pow` for whole exponents, in a test of the engine, on a tenant whose index above had been built with today's. `pow(1.05, 12)` then agreed with SQLite. But `integrity_check` reported all 30 rows, and a search by the indexed expression found none where there is one. So exact functions alone would give wrong answers on data that is sound today. They need each tenant to rebuild such indexes once before it serves, also after a restore, and a mark that it has. That wasn't built.

Go's `exp` also uses fused multiply-add where the processor has it. After a move to a worker without it, lookups in an index on `p*exp(r)` missed 180 of 2,000 rows.

**Fix** The functions are [correctly rounded](../math.md), and each tenant [rebuilds such indexes](../stale-indexes.md) once.

**Test** `TestKnownResults`, `TestPairsStayWithinTheirBound`, `TestBugsOfSQLiteAreMended` and `TestStaleIndexesAreRebuiltOnceForEachCopy`.
