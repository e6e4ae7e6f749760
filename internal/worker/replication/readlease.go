package replication

import (
	"time"

	"paddock/internal/base/lease"
)

// Grant is [protocol.Tenure.Grant].
func (t *Tenure) Grant(borrower lease.ReplicaID) (granted bool) {
	t.replicator.do(func() { granted = t.core.Grant(borrower) })
	return granted
}

// GrantLeft is [protocol.Tenure.GrantLeft].
func (t *Tenure) GrantLeft() (left time.Duration) {
	t.replicator.do(func() { left = t.core.GrantLeft() })
	return left
}

// EndGrant is [protocol.Tenure.EndGrant].
func (t *Tenure) EndGrant() { t.replicator.do(t.core.EndGrant) }
