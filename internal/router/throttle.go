package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A network is congested if, within one spell, most attempts met a worker that was late to answer
	// a probe, and those were in this many failure domains. No one failure does that. A cluster with
	// fewer has few connections, on which messages batch as the load grows.
	congestedDomains = 6
	spell            = 500 * time.Millisecond
	// calmAfter is how long after the last congested spell requests may again ask around, and
	// openAfter how long until they stop taking turns.
	calmAfter = 3 * spell
	openAfter = 10 * time.Second

	// turnWait is how long a request waits for its turn, and turnLength how long one lasts at most.
	turnWait   = time.Second
	turnLength = time.Second
)

// A throttle keeps a congested network from being buried. Unchecked, slow requests ask ever more
// workers, heartbeats come late, healthy writers are replaced, and almost nothing is answered. So
// requests then take turns, in a window that halves with each congested spell, and grows with
// each prompt answer.
type throttle struct {
	prompt  atomic.Int64 // attempts in this spell
	engaged atomic.Bool

	mu          sync.Mutex
	slow        int64                // attempts in this spell
	spellAt     time.Time            // when it began
	troubled    map[string]time.Time // by failure domain: when an attempt there was last slow
	congestedAt time.Time
	window      float64
	active      int
	queue       []chan struct{}
}

// notePrompt counts an attempt that the network didn't hold up.
func (t *throttle) notePrompt() {
	if t.prompt.Add(1); t.engaged.Load() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.window += 1 / t.window
		t.admit()
	}
}

// noteSlow counts one that it may have.
func (t *throttle) noteSlow(domain string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slow++
	t.troubled[domain] = time.Now()
	t.endSpell()
}

func (t *throttle) endSpell() {
	now := time.Now()
	length := now.Sub(t.spellAt)
	if length < spell {
		return
	}
	maps.DeleteFunc(t.troubled, func(_ string, at time.Time) bool { return now.Sub(at) > calmAfter })
	slow, prompt := t.slow, t.prompt.Swap(0)
	t.slow, t.spellAt = 0, now
	if slow <= prompt || len(t.troubled) < congestedDomains {
		return
	}
	// The window at which this spell's attempts would each have been just prompt.
	enough := float64(slow+prompt) * watchEvery.Seconds() / length.Seconds()
	if t.engaged.Swap(true) {
		enough = min(enough, t.window)
	}
	t.window, t.congestedAt = max(1, enough/2), now
}

// congested says whether a worker's silence is more likely the network's fault than its own.
func (t *throttle) congested() bool {
	if !t.engaged.Load() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.congestedAt) < calmAfter
}

// enter waits for a request's turn, once the throttle is engaged.
// It returns the function that ends it, or nil if none came.
func (t *throttle) enter(ctx context.Context) (leave func()) {
	turn := t.join()
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	select {
	case <-turn:
	case <-ctx.Done():
		if t.quit(turn) {
			return nil
		}
	}
	// A long query, or one that waits for a failover, must not keep the others waiting.
	overdue := time.AfterFunc(turnLength, t.leave)
	return func() {
		if overdue.Stop() {
			t.leave()
		}
	}
}

func (t *throttle) join() chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.queue) == 0 && float64(t.active+1) <= t.window && time.Since(t.congestedAt) > openAfter {
		t.engaged.Store(false)
	}
	turn := make(chan struct{})
	t.queue = append(t.queue, turn)
	t.admit()
	return turn
}

// quit leaves the queue, unless the turn has just come.
func (t *throttle) quit(turn chan struct{}) (left bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.queue, turn)
	if i >= 0 {
		t.queue = slices.Delete(t.queue, i, i+1)
	}
	return i >= 0
}

func (t *throttle) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.active--
	t.admit()
}

// admit serves the latest first, so that those who are served at all don't all wait to the limit.
func (t *throttle) admit() {
	for last := len(t.queue) - 1; last >= 0 && float64(t.active+1) <= t.window; last-- {
		close(t.queue[last])
		t.queue, t.active = t.queue[:last], t.active+1
	}
}
