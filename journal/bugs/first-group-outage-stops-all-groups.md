# While the first group of stores is down, no other group's tenants open or fail over

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it. The check for an old copy of storage brought it in: 0.2.0 passes. It breaks this promise: with two stores of
a group down, only "its tenants can't open, fail over or checkpoint".

## How it showed

1. Start four workers, and add a second group of stores.
2. Commit to two tenants of the second group, and put one to sleep.
3. Kill two stores of the first group, and wait 20 s.
4. Query the cold tenant. Kill the other's writer, and query it through a standby.

Both get 503, for as long as the first group is down. The control kills one store.

## Cause

After two failed looks, `Binding.watch` (internal/cluster/mark.go) clears `confirmed`. `guard` then holds every call to storage, whatever its group, until `check` has
read the identity and the marks. Those are all in the first group.

## The fix

A failed look now only puts the worker's enrolment in doubt, like a later group's landmark. Calls to that group must find it first, and calls to other groups go on.
Landmarks are also checked and saved while the first group is down.

The same mistake ran the other way: a listing of Paddock's own names waited for a later group's landmark. A listing now goes by the first group alone.

`TestAnOutageOfTheFirstGroupHoldsUpOnlyItsOwnCalls` shows it.

The tester's own script, unchanged, passes with the fix.
