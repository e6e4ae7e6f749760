package replication

import "paddock/internal/base/health"

// A worker that keeps fewer cores busy is woken for nearly every packet, so each one saved counts.
const quietCores = 0.5

// worthSerialSyncs decides on [protocol.Node.SetSerialSyncs]. The round trip that delegation saves must pay
// for the second fsync. journal/packets.md has what each way costs.
func worthSerialSyncs(v *health.Vitals) bool {
	return v.Cores < quietCores && v.Wait[health.Disk] < v.Wait[health.Links]
}
