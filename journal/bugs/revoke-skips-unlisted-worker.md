# A revocation passes over a serving worker that is listed as down

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A retired key, old admin token or revoked named token fails at once on workers that answer in 5 s, and on others 10 s after they reach storage.
- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.

## How it showed

worker-2 loses only the coordinators. It reaches every worker and store, and serves, but is listed as down. A named token's revocation through worker-0 gets 204 within milliseconds. The token then writes through worker-2 for up to 2 s: 26 writes in one run. Seen in 2 of 2 runs. The control has no cut, and gets 401 at once.

## Cause

`internal/worker/front/admin/ask.go` asks only the workers that the view has as up, though the view "is only a hint".

## A right result

Every worker that isn't removed is asked. One that doesn't answer is waited out or named.

## Of the same kind

Retiring a key and rotating the admin token. Every caller of `askAll` passes over such a worker too.

## The fix

As for [a revocation through a cut-off worker](revoke-through-cut-off-worker.md): every enrolled worker is sent the record, or is named. The other callers of `askAll` still go by the view.

`TestARevocationNamesAWorkerThatItCouldNotTell` shows that a worker which is listed as down is asked.
