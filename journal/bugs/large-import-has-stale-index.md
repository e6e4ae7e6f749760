# An imported index on an expression missed rows, or its file was called damaged

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model). A sound file of 272 MB with a unique index on `lat || ',' || lon` found 5 of 20,000 rows, and took a duplicate. Smaller ones were refused.

**Cause** Another SQLite had computed the keys, with other digits, rounding or math. Only files up to 256 MiB had their keys checked, and a difference counted as damage.

**Fix** Every import and template has such indexes rebuilt. `quick_check` comes first, since a rebuild would hide that a table has lost rows which its index still has. With one such index on a million rows, an import takes 4.5 s in place of 1.2 s. Files without one cost the same as before.

**Test** `TestFilesFromLibSQL`, in `e2e`.
