# The SQLite library took a tenant's name for a local file if a URI encoded it

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it by trying names. No release had it.

**Promise** A name [is never a local file](../../docs/applications/sqlite-library.md#names) if any part of its path begins with `paddock:`.

**Symptom** `file:paddock%3Aacme` opened a local file named `paddock:acme`, with no error.

**Cause** The library looked for `paddock:` in the name as it was given. SQLite decodes `%HH` in a URI, and only then has the path.

**Fix** In a name that begins with `file:`, the search decodes as SQLite does. What follows `paddock:` is read as before, so an encoded host or tenant is refused.

**Test** `TestNamesRefusalsThreadsAndInterrupts` fails without the fix.
