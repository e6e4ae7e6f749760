package watermark

import (
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/hint"
)

// A Frontier has enough of the heads that a worker has published that a copy of a group which lacks any of them lacks one of these.
// The last alone won't do, since storage may take heads that overlap in either order. So it has about as many as were being
// published at once. It also keeps the frontiers that other workers have mirrored here. It is safe for concurrent use.
type Frontier struct {
	failed *hint.Cache[Mark, struct{}]

	mu       sync.Mutex
	own      map[int][]confirmed // by group, in the order in which they were added
	mirrored map[string]mirror   // by worker
	pending  map[Mark]bool
}

type confirmed struct {
	Mark
	at time.Duration // storage had it by then
}

type mirror struct {
	heads []Mark
	at    time.Duration
}

// NewFrontier returns an empty one.
func NewFrontier() *Frontier {
	return &Frontier{failed: hint.New[Mark, struct{}](1 << 14), own: map[int][]confirmed{}, mirrored: map[string]mirror{}, pending: map[Mark]bool{}}
}

// Failed takes a head whose publish has failed. Storage may have had it ever since, so if it is sent again it displaces no other.
func (f *Frontier) Failed(head Mark) { f.failed.Put(head, struct{}{}) }

// Add takes a head that its group confirmed at the given time, and whose publish began at since.
// It displaces those that were confirmed before that.
func (f *Frontier) Add(head Mark, group int, since, at time.Duration) {
	_, again := f.failed.Get(head)
	f.mu.Lock()
	defer f.mu.Unlock()
	heads := f.own[group]
	for !again && len(heads) > 0 && heads[0].at < since {
		heads = heads[1:]
	}
	f.own[group] = append(heads, confirmed{head, at})
}

// Own returns the worker's own heads.
func (f *Frontier) Own() []Mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ownLocked()
}

func (f *Frontier) ownLocked() (heads []Mark) {
	for _, inGroup := range f.own {
		heads = slices.Grow(heads, len(inGroup))
		for _, c := range inGroup {
			heads = append(heads, c.Mark)
		}
	}
	return heads
}

// All returns the mirrored ones too, as of the same moment, since a raise may take their place.
func (f *Frontier) All() []Mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	heads := f.ownLocked()
	for _, m := range f.mirrored {
		heads = append(heads, m.heads...)
	}
	return heads
}

// Mirror takes another worker's [Frontier.Own], in place of its last.
func (f *Frontier) Mirror(worker string, heads []Mark, at time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mirrored[worker] = mirror{slices.Clone(heads), at}
}

// Raised takes a raise of the worker's enrolment, which stands for all that the first group had when it began.
// Mirrored heads must give way to it, or else the loss of one tenant's head would stop all the others.
func (f *Frontier) Raised(enrolment Mark, began, at time.Duration, groupOf func(name string) int) {
	f.Add(enrolment, 0, began, at)
	f.mu.Lock()
	defer f.mu.Unlock()
	for worker, m := range f.mirrored {
		if m.at < began {
			m.heads = slices.DeleteFunc(m.heads, func(head Mark) bool { return groupOf(head.Name) == 0 })
			f.mirrored[worker] = m
		}
	}
}

// Expect adds to the heads that storage has yet to show: an earlier start's frontier, or this one's after an outage.
func (f *Frontier) Expect(heads []Mark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, head := range heads {
		f.pending[head] = true
	}
}

// Pending returns the heads that are expected, and haven't been found.
func (f *Frontier) Pending() []Mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.pending))
}

// Found takes a head that storage has shown.
func (f *Frontier) Found(head Mark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.pending, head)
}
