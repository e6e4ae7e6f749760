# The shell's `.schema` failed on a schema that isn't UTF-8

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model), before any release. One comment in Latin-1 in an imported file failed the whole command, with the advice to cast a column, which its user can't do.

**Cause** Such text is [no longer returned with U+FFFD](values-change-on-the-way-out.md), and the command is an ordinary query.

**Fix** `.schema` and `.tables` select bytes, and print them as they are. `TestASchemaAndTextInLatin1CanBeRead` in `e2e` shows it.
