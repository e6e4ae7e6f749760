package admit

import "sync/atomic"

// So many of a tenant's requests may be held apart from open tenants'. One that has had no answer lately
// gets fewer, since every flood begins with such tenants.
const freeHeld, freeUnseen = 16, 1

// counts are numbers of requests, by their tenants' hashes.
type counts [1 << 16]atomic.Int32

func (c *counts) of(hash uint64) *atomic.Int32 { return &c[hash%uint64(len(c))] }
