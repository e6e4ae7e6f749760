# A writer's standbys don't take over once their logs are full

Status: open

The simulation found it, with seed 12287, and developers (models) read the trace. The writer is cut off from storage, so it can't checkpoint, and its records fill its own log
and both standbys'. Writes then get 429, "the log's backlog is full", and its tenants stay with it for as long as the cut lasts. The simulated logs hold 8 kB. A real one holds
at least 128 MiB, so it takes an earlier backlog, and it hasn't been shown on real nodes. The guarantees name a silent writer with such standbys as a limit.

A heartbeat could say "full" apart from "unable". That hasn't been tried. A change to the protocol or the simulation gives the seed another run, so the case may come to miss it.

The expected failure [`full_standby_logs_block_failover.py`](../../openbugs/cases/full_standby_logs_block_failover.py) shows it.
