# A dump from D1 that was cut short loaded with no error

Status: fixed
Area: imports
Severity: loss

**Found by** a reviewer (a model), who doubted that this limit in the manual was one.

**How it showed.** A dump that ended between two statements was imported without its later rows, indexes and triggers.

**Cause.** D1's dumps have no transaction and no last line, so such a cut leaves the whole dump of a smaller database.

**Fix.** The import and the shell refuse a script that is just as D1 writes them, unless it ends with `-- end of dump`. The user adds that line when Wrangler has succeeded. Unlike a flag, it goes with the file, so it also shows a later cut in a copy or a pipe. The cost is one more step for each dump from D1, gzipped or not.

**Test.** `TestNoPartOfAD1DumpPassesForAWholeOne` cuts one at every byte.
