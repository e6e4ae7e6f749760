package tenant

import (
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/notices"
	"paddock/internal/worker/tenant/settings"
)

// This file tells which open tenants have changed. It goes by their logs, so commits do nothing for it.

// commitGrace is how long a survey waits for the records that are under way. Any that take longer are left to the next.
const commitGrace = 50 * time.Millisecond

// A notifier remembers what has been told of one tenant.
type notifier struct {
	t        *tenant
	openedAt lease.TXID    // the checkpoint that the tenure began with
	told     atomic.Uint64 // one more than the last txid in a notice, or 0
	askedFor atomic.Uint64 // likewise for the last whose commit a notice has waited for
}

// Changed passes note the committed state of each open tenant that has changed since it was last told.
func (h *Host) Changed(note func(notices.State)) {
	var changed []*tenant
	var asking sync.WaitGroup
	for _, t := range h.all() {
		if last := t.tenure.Last(); t.notifier.isNews(last) {
			changed = append(changed, t)
			// The writer doesn't hear of a delegated commit at once, unless it asks (C8). It asks once, since each wait takes room.
			if t.notifier.askedFor.Swap(uint64(last)+1) != uint64(last)+1 {
				asking.Add(1)
				t.tenure.Committed(last, commitGrace, func(error) { asking.Done() })
			}
		}
	}
	asking.Wait()
	for _, t := range changed {
		t.notifier.tell(note)
	}
}

// isNews holds once for an inherited tenant even if nothing has happened since, for what the last writer had no time to tell.
func (n *notifier) isNews(txid lease.TXID) bool {
	return n.told.Load() <= uint64(txid) && (txid != n.openedAt || n.t.tenure.Inherited())
}

func (n *notifier) tell(note func(notices.State)) {
	committed, known := n.t.tenure.LastCommitted()
	if !known || !n.isNews(committed) {
		return
	}
	state := notices.State{Name: n.t.name, ID: n.t.id, Born: n.t.born, TXID: committed}
	if d := n.t.data.Load(); d != nil {
		state.Restored = d.settingsApplied().Migration.LastRestore()
	} else {
		state.Restored = LastRestore(n.t.tenure.Head())
	}
	if state.Restored <= committed { // or else that restore isn't committed yet
		n.told.Store(uint64(committed) + 1)
		note(state)
	}
}

// LastRestore returns the txid of the last restore that a head holds, or 0.
func LastRestore(head lease.Head) lease.TXID {
	settings, _ := settings.Read(head.Settings) // whoever opens the tenant reports that
	return settings.Migration.LastRestore()
}
