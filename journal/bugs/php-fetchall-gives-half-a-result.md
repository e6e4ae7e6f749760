# After a failover, Eloquent's `get()` returns part of a large result with no error

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). It gave 21,000 of 400,000 rows.

**Cause.** The SQLite library handed out the rows of a result over 32 MiB as they came. PHP's `fetchAll()` takes an error after the first row for the end.

**Fix.** [The first step takes the whole result](../library-failures.md#results). A very large one then needs temporary disk, and its first row comes only with its last. `TestAConnectionInDoubtGoesNoFurther` shows it.
