package tenant

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/slowlog"
)

// A trace is where an attempt's time went.
type trace struct {
	opening time.Duration
	storage atomic.Int64  // the time that its SQL waited for that
	begun   time.Duration // from its arrival until its own work began; 0 if that never did
	waited  time.Duration // what attempt.waits gave then
	ran     time.Duration // from its arrival until it had its outcome
}

// Begin implements [engine.Log].
func (a *attempt) Begin() {
	a.begin()
	a.trace.begun, a.trace.waited = time.Since(a.arrived), a.waits()
}

// waits returns how long the attempt's SQL has waited for storage, a core or memory.
func (a *attempt) waits() time.Duration {
	return time.Duration(a.trace.storage.Load()) + a.sql.Yielded()
}

// logIfSlow never blocks.
func (a *attempt) logIfSlow(err error) {
	t, took := &a.trace, time.Since(a.arrived)
	if !a.host.slow.Admit(a.Request, took) {
		return
	}
	var sql time.Duration
	if t.begun > 0 {
		sql = max(0, t.ran-t.begun-(a.waits()-t.waited))
	}
	storage := time.Duration(t.storage.Load())
	queue := max(0, t.ran-t.opening-storage-sql)
	a.host.slow.Write(a.Request, took, err, "opening", slowlog.Round(t.opening), "queue", slowlog.Round(queue),
		"sql", slowlog.Round(sql), "storage", slowlog.Round(storage), "commit", slowlog.Round(took-t.ran))
}
