# Math functions that agree on every processor

## The problem

SQLite's `pow`, `exp` and the rest were those of Go's package `math`. They are [off by more than a C library's](bugs/math-functions-are-inexact.md), and by an amount
that depends on the processor. An index on such a function then misses rows once its tenant moves.

## The options

| Way | Verdict |
|---|---|
| Go's functions without their assembly | They would still differ on arm64, where the compiler fuses products with sums, and be as inexact |
| A port of one C library | The same everywhere only if every product is kept from fusing, and equal to that one library's version |
| A library of correctly rounded functions | We found them for C and Rust, and none for Go |
| `math/big` alone | Right, but tens of microseconds a call |
| **Pairs of floats, and `math/big` where those leave a doubt** | Chosen |

A correctly rounded result is defined by mathematics. So fusing, a better first guess or a faster algorithm can never change it, and no index needs rebuilding for this again.

Each formula is written once, for both kinds of number. Only `exp` and `sinCos` are written twice. The logarithms and the inverse functions take a guess from package `math`
and one step of Newton's method. The package has about 450 lines.

## Checks

We compared 2,292,568 results with MPFR 4.2's, and none differed. The arguments were random bit patterns, ordinary numbers, numbers near 1 and near multiples of π/2, rates of interest,
whole powers, and every pair of 76 special values. We ran that three times: as usual, with `GODEBUG=cpu.fma=off`, and built with `GOAMD64=v3`, where the compiler fuses as it does on arm64.
We had no arm64 machine. SQLite's own translated code rounds each product by a conversion: compiled for arm64, it and its extensions have 57 multiplications and no fused one.

An independent tester (a model) compared 6,000 results with Python's decimals, and none differed. Of 660 calls with special values four differed from glibc's, and in each ours was the nearer.

The pairs' worst error was 2^-73.5, in `pow`, and about 2^-83 elsewhere. They are trusted to 2^-66. That bound is reasoned and measured, but not proved.

| Nanoseconds a call, on a busy machine | Package `math` | Rounded |
|---|---|---|
| `exp` | 9 | 109 |
| `ln` | 16 | 179 |
| `log10` | 17 | 315 |
| `sin` | 28 | 134 |
| `atan2` | 25 | 186 |
| `pow`, with large exponents | 194 | 298 |

The first call in a process takes about 40 ms, to make the tables. A row through SQLite costs about as much as one call, so we stopped there.

## What needed care

- Some powers are exactly halfway between two floats, such as 10²³. A series never gets there, so the long result first loses its last 48 bits.
- `atan2(1.5e-323, 2)` is below halfway by 2^-2148 of itself. So small arguments get more bits.
- Go's `Atan2` has the wrong sign where the quotient underflows and both arguments are negative.

## What is left

FTS5 had Go's logarithm for `bm25()`, so the generator now copies that library too, with ours in its place.
`log(B, X)` is SQLite's quotient of two rounded logarithms: the same everywhere, but not itself correctly rounded.
