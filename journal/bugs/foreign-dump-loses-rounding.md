# The import of another program's dump had amounts that were a cent off

Status: fixed
Area: imports
Severity: wrong

**Found by** the developer (a model) of an earlier fix, who had left it.

**How it showed.** SQLite 3.40 had 2.76 for a generated `round(14.5 * 0.19, 2)`. The import of its dump had 2.75.

**Cause.** A dump has no generated values, and only the shell's says how they are computed.

**Fix.** If such a dump's schema rounds, the import computes each generated column in both ways. If any row differs, it asks for the line that the shell would have written. That costs two scans for each such column. Refusing every dump that calls `round()` would have refused many that are sound. Views, triggers and later rows round as newer versions do, as the manual says. A dump that is run on an existing tenant computes as that tenant does.

**Test.** `TestAnotherProgramsDumpSaysHowItRoundsIfThatChangesAValue` in `e2e`.
