package tenant

import (
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/settings"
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

// Skim says whether a log record can't be replayed without files that were stored for it. If it has
// new settings, it also returns what [settings.Promised] would of those.
func Skim(record []byte) (namesFiles bool, promised []byte) {
	r, _ := readRecord(record) // whoever replays it reports that
	if r.settings != nil {
		promised = settings.Promised(r.settings.Encode())
	}
	return pages.Uploaded(r.change), promised
}

// ChangeOf returns what a log record does to the pages, which may be nothing.
func ChangeOf(record []byte) []byte {
	r, _ := readRecord(record) // whoever replays it reports that
	return r.change
}
