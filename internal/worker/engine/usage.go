package engine

import (
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine/concurrent"
)

// usage is what a Database's requests have used.
type usage struct {
	requests, rowsRead, rowsWritten, bytes, cpu, time atomic.Int64
}

// Usage returns what the database's SQL has used since it was opened, long requests that still run included.
func (d *Database) Usage() api.Usage {
	u := &d.usage
	return api.Usage{
		Requests: u.requests.Load(), RowsRead: u.rowsRead.Load(), RowsWritten: u.rowsWritten.Load(), Bytes: u.bytes.Load(),
		CPUMicros: time.Duration(u.cpu.Load()).Microseconds(), TimeMicros: time.Duration(u.time.Load()).Microseconds(),
	}
}

// A tab is what a request has used that its database hasn't been charged yet.
type tab struct {
	opened, since                time.Duration
	began                        bool          // its SQL; until then it only waits
	fleetJob, trial              bool          // which are free
	cancelled                    bool          // see [Request.Cancelled]
	waited                       atomic.Int64  // of the time since then
	stalled                      atomic.Int64  // see [Request.Delayed]
	queued                       atomic.Int64  // for a core or for memory
	hasTurn                      atomic.Bool   // see [Request.HasTurn]
	yielded                      time.Duration // in all
	rowsRead, rowsWritten, bytes int64

	numbering atomic.Pointer[concurrent.RowIDs] // while its statement holds theirs
}

// Waited says that the request has spent so long waiting. Any goroutine may call it.
func (req *Request) Waited(d time.Duration) { req.tab.waited.Add(int64(d)) }

// Delayed says that its SQL has stood still so long, for storage or for rowids. Any goroutine may call it.
func (req *Request) Delayed(d time.Duration) { req.tab.stalled.Add(int64(d)) }

// Standstill returns the sum of those.
func (req *Request) Standstill() time.Duration { return time.Duration(req.tab.stalled.Load()) }

// Delay returns how much its SQL has used up of the time for which the request may wait: that, and its waits for a core or for memory.
func (req *Request) Delay() time.Duration {
	return req.Standstill() + time.Duration(req.tab.queued.Load())
}

// Yielded returns how long the request's SQL has waited for a core or for memory.
func (req *Request) Yielded() time.Duration { return req.tab.yielded }

func (t *tab) open(now time.Duration) { t.opened, t.since, t.began = now, now, false }

// charge empties the tab into u. Go has no clock of a goroutine's CPU, so that is the time less the waits.
func (t *tab) charge(u *usage, now time.Duration) {
	if t.fleetJob || t.trial {
		return
	}
	elapsed, waited := int64(now-t.since), t.waited.Swap(0)
	u.time.Add(elapsed)
	if t.began {
		u.cpu.Add(max(elapsed-waited, 0))
		u.rowsRead.Add(t.rowsRead)
		u.rowsWritten.Add(t.rowsWritten)
		u.bytes.Add(t.bytes)
		t.rowsRead, t.rowsWritten, t.bytes = 0, 0, 0
	}
	t.since = now
}
