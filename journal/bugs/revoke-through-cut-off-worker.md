# A revocation through a cut-off worker succeeds, and healthy workers go on taking the token

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.
- A retired key, old admin token or revoked named token fails at once on workers that answer in 5 s, and on others 10 s after they reach storage.

## How it showed

worker-0 reaches storage, but no other worker and no coordinator. `DELETE /v1/tokens/named/job-0` through it gets 204, which names nobody. The token then writes through the healthy worker-1 for several seconds, until that polls storage: 59 writes in 6.2 s in one run. Seen in 2 of 2 runs. The control has no cut, and gets 401 at once.

## Cause

`announce` (`internal/worker/front/admin/ask.go`) drops every error. `update` (`internal/worker/front/admin/fleet.go`) reports success even if no worker heard.

## A right result

The call succeeds only once no worker takes the token. Otherwise it fails, or names the workers that it couldn't tell.

## Of the same kind

Retiring a key, rotating the admin token and lowering the retention use the same `update`.

## The fix

`Fleet.endTokens` sends the record itself to every enrolled worker that isn't removed, whatever the view says. If one doesn't answer, the call gets 504 and names it. A retry tells them
all again, though the token is gone. A rotation of the admin token must return the new one, so it lists such workers in `untold`, and the command fails after printing it.
The verifier's excuse for a revoked token near a fault is gone.

The cost: while a worker is down and not removed, these calls take effect but don't succeed. Nobody can tell a dead worker from one that is cut off.

`TestARevocationNamesAWorkerThatItCouldNotTell` shows it, and so does the verifier under faults.

A change of the retention still succeeds without a silent worker, which learns of it by polling.
