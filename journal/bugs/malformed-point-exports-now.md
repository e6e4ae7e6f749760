# An export with a malformed point silently gives the present

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A tenant from a template writes no file. An export at a txid or time is that commit. A misspelt point is refused, not read as now.

## How it showed

`GET /v1/tenants/acme/export?at_txid=1;` gets 200 and the latest content. So do a trailing `%` or `%2`, and the same three with `at_time`: 6 of 6 points, in 3 of 3 runs. In the control the points are well formed, and give the earlier content.

## Cause

internal/worker/front/httpapi/routes.go calls `r.URL.Query()`, which silently drops any pair with a semicolon or a bad escape. `ParsePoint` then sees no point.

## A right result

400 `BAD_REQUEST`, from the error of `url.ParseQuery`.

## Of the same kind

From the code: `has` (routes.go), and `after` and `limit`, are dropped in the same way.

The expected failure [`malformed_point_exports_now.py`](../../openbugs/cases/malformed_point_exports_now.py) shows it.
