# A template keeps the words of deleted rows in FTS4 and external-content FTS5 indexes

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A template never changes or goes away. It holds no deleted rows, but in an R*Tree.

## How it showed

A row with a rare word is indexed and then deleted, and the file becomes a template. A tenant made from it reads the word with its own token, and has it in its export. 3 of 3 runs, for each of:

- An FTS4 table, through `SELECT root FROM words_segdir`.
- An FTS5 table with `content=notes`, where the row was deleted from `notes` and no trigger told the index, through `SELECT block FROM words_data`.

The controls are a plain FTS5 table, and an external one with a trigger. Both are clean.

## Cause

internal/worker/engine/template.go-23 looks only for FTS5. Paddock lacks FTS4, yet accepts such files, and their shadow tables stay readable. For FTS5 with no `_content` table it runs `optimize`, not `rebuild`, although docs/data.md says that the indexes "are rebuilt".

## A right result

No tenant can read the word. Rebuild external-content indexes, and refuse a template with an index that can't be cleaned.

## Of the same kind

FTS3, and FTS5 with an unknown tokenizer, which it skips.

The expected failure [`template_keeps_deleted_words.py`](../../openbugs/cases/template_keeps_deleted_words.py) shows it.
