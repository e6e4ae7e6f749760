# A template rebuilds an FTS5 index from a table whose name ends in `_content`, so searches change

Status: open

An independent tester (a model) found it. It breaks this promise: a tenant from a template starts as a copy of the file, less its deleted rows, and FTS5 works.

## How it showed

1. Make a file with an ordinary table `docs_content`, and `docs USING fts5(body, content=docs_content, content_rowid=id)`. Index only some rows.
2. Store it as a template, create a tenant from it, and search for a word of a row that was left out.

The file has `docs_content`, an ordinary table, and the external-content index `docs`, which covers only published rows. In the file and in an import, a search for a draft's word finds nothing. In a tenant from the template it finds the draft. A file with `content='', contentless_unindexed=1`, which Paddock itself made and exported, is refused as a template. The control names the table `pages`, and leaves that option out.

## Cause

`forgetting` (internal/worker/engine/template.go) chooses `rebuild` whenever a table NAME_content exists, and takes that for proof that the index has its own content. It may be the user's table, or hold only the unindexed columns of a contentless index, which can't be rebuilt.

## A right result

The choice follows the index's own `content` option, and a template's searches give what the file's do. A fix that rebuilds every external-content index, to drop deleted words, would spread this bug. No test shows it yet.
