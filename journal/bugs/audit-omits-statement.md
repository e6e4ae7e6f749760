# The audit log leaves out a statement that is the end of an earlier one

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- The audit log has each change, export, profile, backup, admin or named SQL, 401 and 403 once, within about a second, unless its worker crashes.

## How it showed

A named token sends one request: `EXPLAIN QUERY PLAN DELETE FROM entries WHERE id > 0`, and then that `DELETE`. All rows go. The log shows only the harmless `EXPLAIN`, with no sign that anything was left out. 3 of 3 runs. In the other order it shows both.

## Cause

internal/worker/front/httpapi/audit.go takes a statement for a repeat if its text occurs anywhere in the earlier text (`bytes.Contains`), and not only as a whole statement.

## A right result

Each different statement is listed.

## Of the same kind

`SELECT … FROM t` after `INSERT INTO archive SELECT … FROM t`.

The expected failure [`audit_omits_statement.py`](../../openbugs/cases/audit_omits_statement.py) shows it.
