# `paddock query > out.csv` let a tenant's text run as a formula

Status: fixed
Area: operations
Severity: leak

**Found** by an independent tester (a model).

**Cause** Off a terminal the default was `raw-csv`, so the safe form was an option.

**Fix** Nothing tells who reads a pipe, and an apostrophe would change a program's data. So with no `--mode`, the command fails at the first cell on which the two forms differ, and names both. The shell prints CSV only when it is asked for one of them.

**Test** `TestCSVForAnUnknownReaderStopsBeforeAFormula`.
