# An import from SQLite 3.40 changes rounded amounts by a cent

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model).

Of 30,000 amounts in a generated column with `round(x, 2)`, 121 changed.

**Cause** Up to 3.42, SQLite rounded a float up if it was just below a half.

**Fix** A file whose schema rounds keeps that rounding in its [dialect](../dialects.md). Below level 3 it is refused.

**Test** `TestAnImportKeepsItsWritersDefaultsAndRounding`.
