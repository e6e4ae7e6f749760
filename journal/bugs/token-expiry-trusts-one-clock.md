# One worker's wrong clock lets expired tokens write, and gives new ones the wrong life everywhere

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.
- Safety holds under any mix of crashes, power cuts, pauses, partitions, slow or full disks, failed fsyncs, wrong clocks and lost coordinators.

## How it showed

One worker's clock is a day slow, and it knows so: `paddock_clock_error_seconds` is -86400. A token that expired seconds ago writes through it (200). A token for an hour that it issues is refused by healthy workers (401). With its clock a day fast, it issues a token for 1 s that writes through a healthy worker 8 s later, after the clock has been put right. 3 of 3 runs.

## Cause

Issuing (internal/worker/front/admin/tenants.go) and checking (internal/cluster/token/token.go) use the machine's own clock, `fault.Now()`, and not the time that the nodes agree on.

## A right result

401, 200 and 401: expiry goes by the cluster's time, as commits and receipts do.

## Of the same kind

A named token's `created`, and a migration's `added`.

The expected failure [`token_expiry_trusts_one_clock.py`](../../openbugs/cases/token_expiry_trusts_one_clock.py) shows it.
