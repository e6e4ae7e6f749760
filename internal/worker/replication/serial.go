package replication

import (
	"time"

	"paddock/internal/base/health"
)

const (
	// A worker that keeps fewer cores busy is woken for nearly every packet, so each one saved counts.
	quietCores = 0.5
	// serialSlack is how much longer than without delegation a commit may take, to save that packet.
	serialSlack = 500 * time.Microsecond
)

// worthSerialSyncs decides on [protocol.Node.SetSerialSyncs]. Delegation saves a round trip, which pays for
// most of the second fsync. journal/packets.md has what each way costs.
func worthSerialSyncs(v *health.Vitals) bool {
	return v.Cores < quietCores && v.Wait[health.Disk] <= v.Wait[health.Links]+serialSlack
}
