package tenant

import (
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/notices"
)

// This file tells which open tenants have changed. It goes by the ends of their logs, so commits do nothing for it.

// Changed passes note the state of each open tenant that has changed since it was last told.
func (h *Host) Changed(note func(notices.State)) {
	for _, t := range h.all() {
		t.tell(note)
	}
}

// tell names a record that may not be committed yet, since the writer doesn't hear of every commit (C8).
// It always names an inherited tenant once, for what the last writer had no time to tell.
func (t *tenant) tell(note func(notices.State)) {
	last := t.tenure.Last()
	if t.told.Swap(uint64(last)+1) == uint64(last)+1 || last == t.openedAt && !t.tenure.Inherited() {
		return
	}
	state := notices.State{Name: t.name, ID: t.id, Born: t.born, TXID: last}
	if d := t.data.Load(); d != nil {
		state.Restored = t.settingsApplied(d).Migration.LastRestore()
	} else {
		state.Restored = LastRestore(t.tenure.Head())
	}
	note(state)
}

// LastRestore returns the txid of the last restore that a head holds, or 0.
func LastRestore(head lease.Head) lease.TXID {
	settings, _ := ReadSettings(head.Settings) // whoever opens the tenant reports that
	return settings.Migration.LastRestore()
}
