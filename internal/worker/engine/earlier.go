package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
)

const (
	// keepForCommits is for how many commits earlier versions are kept, after a read has had a use for one.
	keepForCommits = 32
	maxEarlier     = 128
)

// A Horizon tells a read how far back it may look.
type Horizon interface {
	// Earliest returns a txid after which no commit can have been shown to anyone yet (R2).
	Earliest() lease.TXID
}

// earlier is the versions from before a tenant's latest commits, so that a read needn't wait for their fsyncs.
// Only clients' own SQL leaves one. Any other record, such as a migration's, ends the series, so no read looks behind it.
type earlier struct {
	wanted atomic.Int32 // for so many more commits
	any    atomic.Bool

	mu       sync.Mutex
	versions []*pages.Snapshot // of consecutive txids
}

// WantEarlier says that a read is waiting for a commit that it needn't have seen.
func (d *Database) WantEarlier() { d.earlier.wanted.Store(keepForCommits) }

// DropEarlier frees the pages of earlier versions. Call it now and then, since a tenant's last commit leaves some.
func (d *Database) DropEarlier() {
	if e := &d.earlier; e.any.Load() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.drop(len(e.versions))
	}
}

// keepEarlier comes just before a commit, in the write turn. If that fails, call [Database.DropEarlier].
func (d *Database) keepEarlier() {
	e := &d.earlier
	if e.wanted.Load() <= 0 || d.pages.Writer().Large() {
		d.DropEarlier()
		return
	}
	e.wanted.Add(-1)
	version := d.pages.Snapshot()
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.reaches(version.TXID()) {
		e.drop(len(e.versions))
	} else if len(e.versions) == maxEarlier {
		e.drop(1)
	}
	e.versions = append(e.versions, version)
	e.any.Store(true)
}

// reaches says whether the series goes on unbroken up to that txid.
func (e *earlier) reaches(txid lease.TXID) bool {
	return len(e.versions) > 0 && e.versions[len(e.versions)-1].TXID()+1 >= txid
}

func (e *earlier) drop(oldest int) {
	for _, version := range e.versions[:oldest] {
		version.Release()
	}
	e.versions = slices.Delete(e.versions, 0, oldest)
	e.any.Store(len(e.versions) > 0)
}

// takeSnapshot returns the latest version, or the earliest that will do if the request only reads and leaves nothing open.
func (x *executor) takeSnapshot() *pages.Snapshot {
	d, e := x.db, &x.db.earlier
	if !x.glances || !e.any.Load() {
		return d.pages.Snapshot()
	}
	earliest := max(x.req.Horizon.Earliest(), x.took, 1) // a [Basis] can't name txid 0
	e.mu.Lock()
	defer e.mu.Unlock()
	first := slices.IndexFunc(e.versions, func(s *pages.Snapshot) bool { return s.TXID() >= earliest })
	if first < 0 || !e.reaches(d.pages.TXID()) {
		e.drop(len(e.versions))
		return d.pages.Snapshot()
	}
	e.drop(first)
	d.WantEarlier()
	x.engine.metrics.earlier.Inc()
	return e.versions[0].Clone()
}
