# A contentless FTS5 index keeps the digits of a float that 0.4.0 replaced

Status: open
Area: sql
Severity: wrong

**Found** by the developer (a model) who wrote the [mend](../dialects.md).

In a tenant with 15 digits, 0.4.0 [left a deleted float's words in an FTS5 index](delete-corrupts-fts-in-imported-tenant.md). An upgrade rebuilds such indexes, but not one with `content=''`, nor one with external content, which [the application may fill with other text](mend-overwrites-applications-search-index.md).

**What is fixed** A mend now removes the digits of rows that FTS5 itself counts as deleted. So a search no longer finds a deleted row, or gets `SQLITE_CORRUPT` for one.

**Why the rest stays open** If the row was updated, or its rowid used again, a search for the old digits still finds it. The index then has two words in one place, and nothing in it says which is meant. With `columnsize=0` it doesn't even say which rows exist. External content could tell in some cases, which hasn't been tried. With the tokenizer `trigram`, 0.4.0 also took too much off the index's totals, so deleting the last rows gets `SQLITE_CORRUPT`. An independent tester (a model) found that, and that the first fix did nothing under `secure-delete`, which it now turns off meanwhile. By the code, an index over a virtual column whose function has changed stays wrong too. Have the application run `delete-all` and fill the index again, or run `rebuild`.

**Tests** `TestAMendRemovesTheDigitsOfDeletedRowsFromAnIndexWithoutContent`, which also expects the updated row to be found.
