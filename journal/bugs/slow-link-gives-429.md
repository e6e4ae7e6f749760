# A writer whose links gain 400 ms sheds a steady load with 429

Status: fixed
Area: overload
Severity: refusal

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A client that never retries sees no error on a one-request transaction, unless its own worker failed.

## How it showed

Twelve tenants get 600 INSERTs a second in all, through worker-1 and worker-2. Then worker-0's links to workers and stores gain 400 ms each way. Over the next 40 s, bursts of requests for its tenants get 429, "the tenant has had its share": 238 in one run. Seen in 3 of 3 runs. With `--balance=false`, two runs had none. The control has no delay, and no error.

## Cause

The worker's metrics showed that it knew itself for slow within 6 s, and then moved none of its four tenants in 30 s. They had been placed by hand, and [a slow worker kept such tenants](slow-worker-keeps-moved-tenant.md).
Meanwhile it stopped delegating its waits, so each commit took 800 ms. The limit on requests under way allows for 500 ms at most (`internal/worker/admit/delay.go`), and tries half the rate every 10 s.

## The fix

That other bug's fix, a part of a80e9e9, ended this one, which is why its case had stopped showing. The tester's script had 470 refusals at that commit's parent, and none at it.
The tenants now leave within about 4 s of the verdict, and their requests wait meanwhile. There was no error at twice the rate either, nor with 250 or 700 ms each way.

The limit's law is unchanged. A worker with nobody better to hand its tenants to still takes commits of over 750 ms for overload. Accepting any steady delay would also accept the queue of a link that has lost most of its capacity.

`TestEvictGivesTenantsToFastWorkersOnly` shows it.
