# `?3` by name was refused for the lack of parameters 1 and 2

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model). `SELECT ?3` with only the named argument `?3` got `ARGS_INVALID`. Nothing ran.

**Cause** SQLite counts the numbers that a statement skips as parameters with no name, just like a bare `?`, and every parameter needs an argument here.

**Fix** If a statement has no bare `?`, its parameters with no name are gaps, which nothing reads. That is found out once, when it is prepared.

**Test** Among those of named arguments in `internal/worker/engine/sql_test.go`.
