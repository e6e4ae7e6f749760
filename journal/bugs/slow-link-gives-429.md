# A writer whose links gain 400 ms sheds a steady load with 429

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A client that never retries sees no error on a one-request transaction, unless its own worker failed.

## How it showed

Twelve tenants get 600 INSERTs a second in all, through worker-1 and worker-2. Then worker-0's links to workers and stores gain 400 ms each way. Over the next 40 s, bursts of requests for its tenants get 429, "the tenant has had its share": 238 in one run. Seen in 3 of 3 runs. With `--balance=false`, two runs had none. The control has no delay, and no error.

## Cause

From the code, and not traced: the limit on requests under way takes the wait for a queue, and falls (`internal/worker/admit/delay.go`), though the same rate needs many more places. It allows for at most 500 ms (`longestDelay`), where a commit takes 800, and tries half the rate again every 10 s.

## A right result

The requests are answered, or the writer hands its tenants over.

The expected failure [`slow_link_gives_429.py`](../../openbugs/cases/slow_link_gives_429.py) showed it at 677cc5f, in the one run there. Five later runs, one of them of the tester's own script, had no 429.
No change was aimed at it, and nobody has traced which one made it rarer or ended it, so it stays open.
