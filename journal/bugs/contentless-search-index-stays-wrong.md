# A contentless FTS5 index keeps the digits of a float that 0.4.0 replaced

Status: damage
Area: sql
Severity: wrong

- Symptom: A search for a float's old digits finds a row
- Trigger: In a tenant with 15 digits, 0.4.0 changed that float in an FTS5 index that has no content, or other text than its content
- Remedy: Empty the index with `delete-all`, and fill it again. [The advisory](../../docs/advisories.md#old-digits) finds the tenants

**Found** by the developer (a model) who wrote the [mend](../dialects.md).

In a tenant with 15 digits, 0.4.0 [left a deleted float's words in an FTS5 index](delete-corrupts-fts-in-imported-tenant.md). If the row was updated, or its rowid used again, a search for the old digits finds it.

**What is fixed** A mend removes the digits of rows that FTS5 itself counts as deleted, also under `secure-delete`. It sums up the index's totals again, which with trigrams were too low, so that a `DELETE` got `SQLITE_CORRUPT`.
And it rebuilds an index with external content once it has shown that [the application filled it](mend-overwrites-applications-search-index.md) with just that content: a fresh index in a temporary file counts as many words for each row, and lacks only digits.

**Why the rest can't be repaired** With `content=''`, or with other text than the content's, the index has two words in one place, and nothing says which is meant. We had 0.4.0 change 50.7 to 50.3 in one tenant, and 50.3 to 50.7 in another, and optimize both. The records of their indexes were equal, byte for byte. Have the application run `delete-all` and fill the index again.
By the code, an index over a virtual column whose function has changed stays wrong too, and so does one with external content whose rebuild is too large for one commit. The worker's log names the latter.

**Tests** `TestARepairRemovesTheDigitsOfDeletedRowsFromAnIndexWithoutContent` and `TestARepairRemovesTheOldDigitsOfUpdatedRowsIfTheContentTells` show what is fixed. The case in `openbugs` imports an export that 0.4.0 made.
