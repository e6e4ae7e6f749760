# A file that needed its own tokenizer was called unusable, or imported silently

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). With rows, the message was "SQL logic error". Without, the import succeeded and every search failed.

**Cause** FTS5 loads a tokenizer only when it has text to split, so compiling statements doesn't reach it.

**Fix** The import runs one search on each FTS5 table. `--allow-missing` takes the file if SQLite can check the table without the tokenizer, which is when 0.3.0 took it.

**Test** `TestFilesFromLibSQL`, in `e2e`.
