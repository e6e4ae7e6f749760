# A worker that has heard of no other fails requests while it lacks storage

Status: open

The simulation found it, with seed 331. Developers (models) then [changed the simulation](../promises.md#tests-that-were-changed-late) so that every worker learns the fleet at its start,
as it does from a coordinator. Without that, the first worker knows no other home for a cold tenant. Cut off from the stores, it answers 503, though others could serve.

On real nodes that takes coordinators that are silent from the worker's start, and it hasn't been shown there. A change to the protocol or the simulation gives the seed another run,
so the case may come to miss it.

The expected failure [`lone_worker_fails_requests.py`](../../openbugs/cases/lone_worker_fails_requests.py) shows it.
