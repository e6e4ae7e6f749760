package tenant

import (
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/replication"
)

// This file is what a continuous backup needs to know of tenants.

func (h *Host) tap(tenure *replication.Tenure) {
	if box := h.cfg.Outbox; box != nil {
		tenure.Tap(func(end lease.Pos, record []byte) { box.Appended(tenure, end, record) })
	}
}

// Log implements [outbox.Logs].
func (h *Host) Log(name string) (outbox.Log, bool) {
	if t := h.lookup(name); t != nil {
		return t.tenure, true
	}
	return nil, false
}

// Logs implements [outbox.Logs].
func (h *Host) Logs() (logs []outbox.Log) {
	for _, t := range h.all() {
		logs = append(logs, t.tenure)
	}
	return logs
}
