# A new store that is cut from the old group keeps slots sealed for as long as the cut lasts

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- A new group takes an even share while commits go on, even if a store fails. A group that shares a failure domain is refused.

## How it showed

While `add-stores` moves slots, s3 is cut from s0, s1 and s2. Every other link works. A sleeping tenant in the sealed batch gets 503 for the whole minute of the cut, in 3 runs of 3. So would one that needs a failover. The status says "Redundant", and only that slots are still to fetch. With s3 also cut from its own group, a worse fault, s4 takes up the work and the tenant is served in 2.2 s.

## Cause

`Leads` says only that a store reaches a peer and has room (internal/store/link.go). s4 and s5 defer to s3 whether or not it makes progress (internal/store/mover.go).

## A right result

Another store finishes a sealed batch within seconds, whatever holds up the first. The status names slots that stay sealed.

## Of the same kind

When the disk of s3 hung, the move also stood still, though not in a seal.

The expected failure [`cut_mover_keeps_slots_sealed.py`](../../openbugs/cases/cut_mover_keeps_slots_sealed.py) shows it.
