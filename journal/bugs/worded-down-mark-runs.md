# A down half runs if its `-- Down` has words after it

Status: open

An independent tester (a model) found it.

**Breaks** "Files run without down halves. An unclear file adds nothing." The manual lists `-- Up` and `-- Down`, and says that "a mark with other words after it" is refused.

**Shows** Add a file with `-- Up`, `CREATE TABLE IF NOT EXISTS entries(amount);`, `-- Down (rollback)` and `DROP TABLE entries;`. `add` succeeds, and every tenant loses the table. 0.2.0 does the same.
So do `-- Down: undo it`, `-- Down script`, `-- Downgrade`, and `-- Down` at the end of a line of SQL. The control has a bare `-- Down`.

**Cause** `markerOf` (internal/base/migrationfile) calls only a tool's mark garbled. Any other comment that begins with "down" is prose, even in a file that a bare `-- Up` has opened.

**Right** In a file that opens with a bare `-- Up` and has no bare `-- Down`, SQL after a comment that begins with down, undo, rollback or revert is refused.

**Same kind** `/* Up */` with `/* Down */`, and `-- goose Down` after `-- +goose Up`.
