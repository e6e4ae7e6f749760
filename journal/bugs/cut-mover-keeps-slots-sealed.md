# A new store that is cut from the old group keeps slots sealed for as long as the cut lasts

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- A new group takes an even share while commits go on, even if a store fails. A group that shares a failure domain is refused.

## How it showed

While `add-stores` moves slots, s3 is cut from s0, s1 and s2. Every other link works. A sleeping tenant in the sealed batch gets 503 for the whole minute of the cut, in 3 runs of 3. So would one that needs a failover. The status says "Redundant", and only that slots are still to fetch. With s3 also cut from its own group, a worse fault, s4 takes up the work and the tenant is served in 2.2 s.

## Cause

`Leads` says only that a store reaches a peer and has room (internal/store/link.go). s4 and s5 defer to s3 whether or not it makes progress (internal/store/mover.go).

## The fix

Any step of a move may be made by several stores at once. So once a batch has been sealed for 2 s, all three work on it. A store also stops saying that it leads when its
last step failed, when it has got nowhere for 30 s, or when its fsyncs are late. It keeps trying, but the next joins in. The status names slots that stay sealed for about 10 s.
The tester's tenant now waits 2.5 s.

Cost: the last files of a batch may be fetched three times.

`TestSlotsMoveThoughTheFirstNewStoreCannotReachTheOldGroup` shows it.
