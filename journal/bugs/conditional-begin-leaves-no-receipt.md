# A keyed batch whose BEGIN is conditional leaves no receipt, so its resend commits a write that the first send skipped

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A request that can write, resent with its key (up to 128 bytes, per tenant) to any worker, gets the first answer. That covers SQL errors, a COMMIT and any stamp.

## How it showed

A keyed batch has a SELECT, a `BEGIN` if that failed, and an INSERT if it succeeded. The table is missing, so the INSERT is skipped and a transaction stays open. The stream is closed, and the table made. The same body with the same key then gets another answer, and commits the INSERT. 3 runs of 3. With no `BEGIN`, or the usual `BEGIN` on success and `COMMIT`, it gets the first answer.

## Cause

internal/worker/engine/basis.go leaves no receipt if this attempt ended inside a transaction. With a conditional `BEGIN`, another attempt may not.

## A right result

The first answer, and no row. Whether a request needs a receipt follows from its body, and not from how one attempt went.

## Of the same kind

`keyed-commit-answered-without-committing` is the converse, on the same line.

The expected failure [`conditional_begin_leaves_no_receipt.py`](../../openbugs/cases/conditional_begin_leaves_no_receipt.py) shows it.
