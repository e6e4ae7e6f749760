# A template rebuilt an FTS5 index from any table named NAME_content

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model), with an index of only the published rows. A draft became searchable.

**Cause** That name was taken for proof that the index has its own content.

**Fix** The index's own `content` option decides. Only an index with its own content is rebuilt.

**Test** `TestATemplateForgetsDeletedWordsAndLearnsNoOthers`.
