package admit

import "sync/atomic"

// So many of a tenant's requests may be held apart from open tenants'. One that has had no answer lately
// gets fewer, since every flood begins with such tenants.
const freeHeld, freeUnseen = 16, 1

// heldCounts are the requests that wait for a failover or a wake, by their tenants' hashes.
type heldCounts [1 << 16]atomic.Int32

func (h *heldCounts) of(hash uint64) *atomic.Int32 { return &h[hash%uint64(len(h))] }
