# Imports and repairs in a package of their own

## The problem

The engine served requests, and also checked imports, loaded dumps, cleaned templates and [repaired indexes](dialects.md). Those were about 2,200 of its lines, and reached into a request's private state: its limits, its timer and its connection.
A value in the context told a repair's own statements from a client's.

## The choice

Package `convert` has them all, and imports the engine. The engine offers it three things:

| What | For |
|---|---|
| `FileConn`, a connection to a file that shares the worker's cores and memory | Every check, and an upload's changes |
| `UpdateStale`, a commit that no limit and no doubt about an index stops | A tenant's repair |
| `RepairStage`, which says who may use a tenant meanwhile | Serving during it |

## What we didn't do

A review proposed to finish each repair before the tenant serves, which would delete the plans that avoid unchecked indexes. By its estimate a large old tenant would then wait 8 s for each million rows, against a promise of 10 s in all. So the tenant goes on serving, and the move saves no lines.

The guesses about `case_sensitive_like` are 218 lines, in `likes.go`. They [go with level 3](stored-like.md).
