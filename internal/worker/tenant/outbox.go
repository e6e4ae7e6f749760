package tenant

import (
	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/pages"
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

// Skim says whether a log record can't be replayed without files that were stored for it. If it has
// new settings, it also returns what [PromisedSettings] would of those.
func Skim(record []byte) (namesFiles bool, settings []byte) {
	r, _ := readRecord(record) // whoever replays it reports that
	if r.settings != nil {
		settings = r.settings.promised()
	}
	return pages.Uploaded(r.change), settings
}

// ChangeOf returns what a log record does to the pages, which may be nothing.
func ChangeOf(record []byte) []byte {
	r, _ := readRecord(record) // whoever replays it reports that
	return r.change
}

// PromisedSettings returns a head's settings without those that change with no word to any caller.
func PromisedSettings(head lease.Head) []byte {
	s, err := ReadSettings(head.Settings)
	if err != nil {
		return head.Settings
	}
	return s.promised()
}

func (s Settings) promised() []byte {
	s.Usage, s.Notes = api.Usage{}, ""
	return s.encode()
}
