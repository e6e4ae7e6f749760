# The status says "All is well" with a coordinator that has never come up

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

Every node lists c0, c1 and c2 in `--coordinators`, and c2 is never started. The status says "All is well: any one node may fail". c1 is then killed: the majority is gone, and a new worker stays at `/readyz` 503. In 2 runs of 2. If c2 ran once before it went down, the status names it.

## Cause

`judgeCoordinators` counts the coordinators in the view, and not those that are configured (internal/worker/front/admin/status.go). With none of the two down, it doesn't look at the majority at all.

## The fix

The status counts the coordinators in `--coordinators` as well as those in the view.

A cluster with one or two coordinators is still called redundant while all run. Losing the majority stops no tenant, and such a cluster could otherwise never pass `status --wait`.

`TestWhatWasNotCheckedIsARisk` shows it.
