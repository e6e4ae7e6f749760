package level

import (
	"sync"
	"sync/atomic"
)

// A Tracker is what one node knows of its cluster's level. It is safe for concurrent use.
type Tracker struct {
	Range

	known atomic.Uint32 // the level of stamp

	mu    sync.Mutex // held while the level rises
	stamp atomic.Pointer[Stamp]
	save  func(Stamp)
	unfit func(error)
}

// NewTracker returns one that knows nothing yet.
func NewTracker(r Range) *Tracker {
	t := &Tracker{Range: r, save: func(Stamp) {}, unfit: func(error) {}}
	t.stamp.Store(new(Stamp))
	return t
}

// Watch has save called with each higher level before anything acts on it, and unfit with the reason if the node can't run at it.
func (t *Tracker) Watch(save func(Stamp), unfit func(error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.save, t.unfit = save, unfit
}

// Known returns the highest level that the node has heard of, or 0.
func (t *Tracker) Known() Level { return Level(t.known.Load()) }

// Stamp returns that of [Tracker.Known], or of a later level.
func (t *Tracker) Stamp() Stamp { return *t.stamp.Load() }

// Now returns the level at which the node acts.
func (t *Tracker) Now() Level { return max(t.Known(), t.Oldest) }

// Learn hears that the cluster has reached a level. One that is lower than the known level is old news.
func (t *Tracker) Learn(s Stamp) {
	if s.Level <= t.Known() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.Level <= t.Known() {
		return
	}
	if s.Level >= t.Oldest { // a level that is too high is saved too, so that the next start ends at once
		t.save(s)
	}
	if err := t.Check(s); err != nil {
		t.unfit(err)
		return
	}
	t.stamp.Store(&s)
	t.known.Store(uint32(s.Level))
}
