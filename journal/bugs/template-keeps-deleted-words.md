# A template kept the words of deleted rows in FTS4 and external-content indexes

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), who read one with a tenant's own token.

**Cause** Only FTS5 was cleaned, and merging an index of another table's content doesn't remove rows that it was never told are gone.

**Fix** Such a file is refused: one with a module or tokenizer that Paddock lacks and that has tables of its own, or an index with a row that its content table lacks. Rebuilding the latter was rejected, since it [changes searches](template-reindexes-search.md).

**Test** `TestATemplateForgetsDeletedWordsAndLearnsNoOthers`.
