package sim

import (
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
)

// A bucket is storage with a compare-and-swap, as S3 is.
type bucket map[string]object

type object struct {
	storage.State
	claimant uint64
}

// A headCall is a request to the stores, or else a Reopen.
type headCall struct {
	quorum.Request
	cold lease.Version // set for a Reopen
}

func (b bucket) call(c headCall) quorum.Answer {
	o, ok := b[c.Name], true
	switch {
	case c.cold.Lease != 0:
		o.State, ok = o.Reopen(c.cold, c.State.Head)
	case c.Op == quorum.Publish:
		o.State, ok = o.Publish(c.State.Head)
	case c.Op == quorum.Claim && (o.Promised != c.State.Promised || o.claimant != c.Claimant):
		o.claimant = c.Claimant
		o.State, ok = o.Claim(c.State.Promised)
	}
	if !ok {
		return quorum.Answer{Result: quorum.Stale}
	}
	b[c.Name] = o
	return quorum.Answer{Result: quorum.OK, State: o.State}
}

// heads returns the tenant's head as each store has it.
func (w *world) heads(tenant string) (heads []lease.Head) {
	if w.Bucket {
		return []lease.Head{w.bucket[tenant].Head}
	}
	for _, s := range w.stores {
		heads = append(heads, s.disk.table.Get(tenant).Head)
	}
	return heads
}
