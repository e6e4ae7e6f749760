# An import over 256 MiB with an index on an unknown function is accepted, and its table takes no row

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Damaged, cut, UTF-16, checksummed and oversize (413) files are refused, as are those needing unknown functions. The command refuses one with a live `-wal`.

## How it showed

Two files have `CREATE INDEX by_slug ON t(slug(title))`. The one of 1 MB is refused, and the message names the index. The one of 284 MB gets "Created large". An INSERT into `t` then fails with "unknown function: slug()". Seen in 3 of 3 runs. The control's larger file has 21 MB, and is refused.

## Cause

Only `integrity_check` happens to compile the indexes' expressions. Over 256 MiB internal/worker/engine/check.go runs `quick_check`, which doesn't, and nothing else looks at the schema.

## A right result

The same schema gets the same refusal at any size.

## Of the same kind

From the code: templates use the same check.

The expected failure [`large_import_with_unknown_function.py`](../../openbugs/cases/large_import_with_unknown_function.py) shows it.
