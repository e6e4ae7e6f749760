# Timing could confirm a guess at the literals in a neighbour's full-text query

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** One tenant sent `SELECT a = 'alice' FROM words`, on a virtual table. Another's same text then took one compilation, and a wrong guess took two. We counted compilations, and didn't try to time them over a network.

**Cause.** A connection remembers which texts couldn't be shared, to save the attempt. Unlike its statements, that list didn't tell tenants apart.

**Fix.** A text with values is listed for its own tenant only.

**Test.** `TestARightGuessIsNoCheaperThanAWrongOne`.
