# A restored cluster took over the old one's notes of lost stores

Status: fixed
Area: cluster
Severity: wrong

**Found by** a reviewer (a model), who read the code. It wasn't shown on real processes.

**Cause.** The record says at which version of the map of slots all groups were last asked for their losses. A restore kept the old cluster's, which may be far ahead.
After a move of slots, a loss in a tenant's former group then began no era, so an embedded replica could keep rows that the tenant had lost.

**Fix.** `Record.Adopt` keeps the new cluster's own notes. A cluster that 0.4.0 has restored keeps the old number, which matters only if a loss is accepted by a store's flag, and not by the command.

**Test.** `TestARestoredClusterKeepsItsOwnNodesAndBackups`.
