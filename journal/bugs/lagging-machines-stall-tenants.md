# Machines that lag without falling silent stall their tenants

Status: open

Developers (models) saw each of these once, and traced none:

- Waits of 15 to 24 s, retries included, with [1,008 workers](../fleet.md) at 300,000 commits a second.
- 3.6 s on a capped disk, since the cap of a tenth on evictions was full.
- 6.5 s through the proxy when a machine with two workers was cut off (the verifier's seed 875832457).
- Connections that stalled in [a burst of moves on full machines](../slow-machines.md).

No test shows it: it was seen only on fleets of many machines.
