# A drained worker takes tenants over and keeps them, and `node drain` calls it empty

Status: fixed
Area: cluster
Severity: wrong

An independent tester (a model) found it. It breaks this promise: a drain returns once the worker holds nothing, and keeps it empty.

## How it showed

1. Start three workers, and commit to six tenants.
2. Drain the first and the second.
3. Kill the third, and query each tenant through the first.
4. Start the third again, and drain the first again.

The drained workers write all six tenants, with the state `drained`, and still do 20 s after the other worker is back. A second `paddock node drain` exits 0 at once with "is drained, and safe to stop". `node remove` would take it too, since it only asks for that state. The control leaves out the kill.

## Cause

`worker.drain` (internal/worker/drain.go) sets `Drained` and returns, and nothing looks again. A drained worker still takes over as a last resort (`judge` in replication/protocol/policy.go only adds `ReluctantTurn`). `Fleet.Drain` and `checkRemoval` trust the state, not what the worker holds, and the balancer leaves the worker alone.

## The fix

The drain goes on looking for as long as it is wished. A worker that holds anything is `draining` again, and one that is asked for its state checks first.
It hands the tenants over only once another worker serves. Draining at once would put them to sleep, and a draining worker wakes no cold tenant.

`TestADrainedWorkerHandsOverWhatItTookAsALastResort` shows it.
