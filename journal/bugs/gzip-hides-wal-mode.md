# A gzipped file in WAL mode went through a pipe, and lost its last commits

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model). `gzip -c live.db | paddock tenant import acme -` made a tenant without the rows in `live.db-wal`.

**Cause** The command looked for the mode in the bytes as they came. That had been enough while gzip was refused.

**Fix** It reads the header as the worker does, through the gzip.

**Test** `TestDumps`, in `e2e`.
