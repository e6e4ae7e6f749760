# `x;=1+1;` passed both guards against formulas in CSV

Status: fixed
Area: operations
Severity: leak

**Found** by an independent tester (a model).

**Cause** The guards looked only at a text's start, and counted on its quotes for the rest. But a reader that splits at semicolons sees `1,"x` as one cell with no quotes, and `=1+1` as the next. Tabs and line ends do the same. We showed that with Go's CSV reader, and tried no spreadsheet.

**Fix** Each such part gets an apostrophe with `--mode csv`, and fails the command with no mode. The cost is an apostrophe before each later line of a text that begins with a dash.

**Test** `TestNoSeparatorSplitsAFormulaOutOfAText`.
