# A template kept the words of deleted rows in FTS4 and external-content indexes

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), who read one with a tenant's own token.

**Cause** Only FTS5 was cleaned, and merging an index of another table's content doesn't remove rows that it was never told are gone.

**Fix** Such a file is refused: one with a module or tokenizer that Paddock lacks and that has tables of its own, or an index with a row that its content table lacks. Rebuilding the latter was rejected, since it [changes searches](template-reindexes-search.md).

**Again** An independent tester (a model) then deleted a row and reused its rowid. The check went by rowids alone, so it passed, and a new tenant matched the deleted word.
FTS5's own `integrity-check` finds that, but also refuses an index that is meant to cover only some rows. Now the index is rebuilt on trial, and must have no entry that the rebuilt one lacks.
That also refuses an index of other words than its content has, which can't be told from a stale one.

Looking for more of the kind found two. `optimize` does nothing to an index of one segment, which can still name a deleted word, so a second segment is made first.
And an R\*Tree's nodes keep deleted cells, so those tables are now made anew.

**Test** `TestATemplateForgetsDeletedWordsAndLearnsNoOthers`.
