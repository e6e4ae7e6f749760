package sim

import (
	"time"

	"paddock/internal/storage"
	"paddock/internal/worker/tenant/lifecycle"
)

// As in package tenant, whose moves checkpoint so many times to leave the target no more log than this.
const (
	shortTail  = 128 << 10
	warmRounds = 3
)

// move orders a takeover without warning the writer, which is also what a false suspicion does.
func (w *world) move(time.Duration) {
	w.withLease("move", func(k *worker, tenant string, state storage.State) { k.take(tenant, state, warmRounds) })
}

// take makes the move an ordinary one if the world is healthy, where the status must stay redundant. A takeover that has
// megabytes to fetch and to copy isn't: it may rightly go without standbys for a while (T4).
func (k *worker) take(tenant string, state storage.State, rounds int) {
	l := k.world.history(tenant).ledger
	if !k.world.Healthy || l == nil || l.stopped || !l.saving && rounds == 0 || l.unsaved() <= shortTail {
		k.node.Take(tenant, state.Promised)
		return
	}
	if !l.saving {
		l.worker.run(func() { l.chore(lifecycle.Checkpoint) })
		rounds--
	}
	k.after(10*time.Millisecond, func() { k.take(tenant, state, rounds) })
}

// unsaved returns the bytes of log since the last checkpoint.
func (l *ledger) unsaved() (bytes int) {
	refs, _ := l.tenure.Refs(l.tenure.Head().TXID, l.tenure.Last()) // a tenure that is ending has none to give
	for _, ref := range refs {
		bytes += int(ref.Size)
	}
	return bytes
}
