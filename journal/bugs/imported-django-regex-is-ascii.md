# A `regex` in a constraint of an imported Django file means something else

Status: open
Area: clients
Severity: wrong

- Symptom: A `CHECK` or a partial index with a `regex` judges text beyond ASCII otherwise than Django does
- Trigger: Importing a file that Django made without the manual's settings, if the pattern doesn't begin with `(?u)`
- Remedy: Begin the pattern with `(?u)`, and migrate the file before you import it

Our comparison with Django found it: the imported `\w+` refused `Müller`.

**Cause** The server reads a pattern as Python does only if it begins with flags. The SQLite library adds those, but an imported file doesn't pass through it.

**What we did** The output of `sqlmigrate` had the same fault. The manual's settings now have Django write the mark itself, which mends that, and files that are made with them.
For any other file, nothing shows whose `REGEXP` it means. An import could refuse one that has Django's tables and such a pattern, but the export of an earlier tenant would then no longer open, so it needs a way to declare the meaning. That wasn't built.

**Test** `TestAnImportedPatternWithNoMarkIsStillASCII` is the expected failure.
