# An import took an application's own function for Django's

Status: fixed
Area: imports
Severity: wrong

An independent tester (a model) found it by importing files with functions of their own. No release had it.

**Symptom** A file had the column `h AS (sha256(a)) STORED UNIQUE`, where its application's `sha256` gave a blob. The import took it without a word.
A search for `h = sha256('inv-1')` then missed the row, and a second row with the same `a` passed the constraint. A trigger or a default would likewise have stored another kind of hash.

**Cause** An import refuses a file that calls a function which Paddock lacks. Once the server had Django's functions, it no longer lacked any of those names, and took each for Django's.

**Fix** A schema that calls one with a common name needs `--allow-missing`, unless it has `django_migrations` or Paddock wrote the file last. A dump doesn't show its writer, so a tenant's own needs the flag too.
Comparing the stored values would have covered only generated columns and indexes, and not triggers, defaults or views.

It stays that a tenant which 0.5.0 imported with `--allow-missing` gets Django's function after the upgrade, where its trigger or view failed before. That release refused any such index.

**Test** `TestAnImportTakesNoProgramsOwnFunctionForDjangos` fails without the fix.
