# The shell's `.import` could read another file, and store rows with foreign keys off

Status: fixed
Area: imports
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** Two spaces in a quoted file name became one. `main.t` made a new table of that name. And right after a long dump from D1, `.import` stored rows that referred to nothing.

**Cause.** A command's line was split at spaces, and cut at comments, whatever its quotes. And the shell ended a dump after the command that followed it.

**Fix.** Quoted arguments stay whole. A table's name with a dot needs quotes, and the shell says when it makes a table. A dump ends before an `.import`.

**Test.** `TestTheShellImportsJustTheFileAndTheTableThatWereNamed` in `e2e`.
