# A file that needed a missing function or module imported silently

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). A table with the default `uuid4()` then took no insert.

**Cause** Only indexes and `CHECK`s were compiled.

**Fix** For each table and view, the import compiles a `SELECT DISTINCT`, an `INSERT`, an `UPDATE` of all columns and a `DELETE`, which reach all defaults, collations, triggers and modules. It names all that is missing at once. A view on a table that was dropped is let in, since it was as broken at home. Tenants can hold such objects already, so `backup restore` sends `allow_missing`.

**Test** `TestFilesFromLibSQL`, in `e2e`.
