# A `regex` in a constraint of an imported Django file means something else

Status: fixed
Area: clients
Severity: wrong

Our comparison with Django found it: the imported `\w+` refused `Müller`.

**Cause** The server reads a pattern as Python does only if it begins with flags. The SQLite library adds those, but an imported file doesn't pass through it.

**What we did** The output of `sqlmigrate` had the same fault. The manual's settings now have Django write the mark itself, which mends that, and files that are made with them.
An import now refuses any other file or dump that has `django_migrations` and such a pattern. `--allow-missing` declares that SQLite's reading will do, and a file that Paddock wrote last needs no flag, so every export still opens. Tenants that were imported earlier keep their reading.

**Test** `TestAFileOfDjangosIsNotImportedWithAPatternThatHasNoMark` and `TestAnImportTakesNoProgramsOwnFunctionForDjangos`.
