// Package search parks the requests that can't find their tenant's writer. They take turns to look for it, and all go on
// once one has found it. So the cost of a failure grows with the tenants that it hits, and not with their requests.
// Beyond that, all of a process's searches share one budget.
//
// Workers, the proxy and the Go client use it. It has no goroutine or clock of its own, so the simulation runs it too.
// journal/parking.md has the reasons.
package search

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/timing"
)

const (
	// Budget is how many turns a second a process gives to searches that have missed, while none finds its writer.
	// A turn is about three attempts, so the other workers spend about a twentieth of one core on them.
	Budget = 200
	// Burst is how many of those it may give at once, after a calm time.
	Burst = Budget / 2
	// Each search that finds its writer earns so many turns. When the trouble ends, the rate so multiplies with each round trip.
	reward = 4

	// No more turns come than one in each leastGap, since each may begin a takeover. A late timer catches up by gapBurst.
	leastGap, gapBurst = 100 * time.Microsecond, 2 * time.Millisecond

	// overtakeAfter is how long a turn keeps the next one back. It may have reached the writer, and be slow for its own reasons.
	overtakeAfter = timing.Heartbeat
	// thoroughEvery is how often a turn is [Turn.Thorough]. A search that has had no turn for as long takes no new requests.
	thoroughEvery = timing.Silence
	// A search is old once it has missed so often.
	oldAfter = 4

	turnCost = time.Second / Budget
	never    = time.Duration(math.MaxInt64)
)

// Config is what a [Table] needs.
type Config struct {
	Pauses backoff.Policy    // between a search's turns, by how often it has missed
	Random func(int64) int64 // like rand.Int64N
	Now    func() time.Duration
	After  func(time.Duration, func()) // calls the function so much later
}

// A Table has one process's searches. K says what is looked for, and V where it was found. It is safe for concurrent use.
type Table[K comparable, V any] struct {
	config Config
	open   atomic.Int64 // len(searches)
	parked atomic.Int64

	mu       sync.Mutex
	searches map[K]*search[K, V]
	resting  byDue[K, V]
	// Searches whose turn is due. Those that have never missed need no budget. The young and the old share it
	// evenly, so that a brief trouble doesn't wait behind a lasting one, nor the reverse.
	fresh, young, old list.List
	oldNext           bool
	paidUntil         time.Duration // when the budget will have made up for the turns so far
	pacedUntil        time.Duration // the same for leastGap
	ringAt            time.Duration
}

// A search lasts while it has requests that are parked, or that are taking a turn. With any of the first, it is either resting or due.
type search[K comparable, V any] struct {
	key                K
	waiters            list.List // of *Waiter
	turns              int       // under way
	missed             int
	charged            bool // it has used the budget
	due                time.Duration
	turnAt, thoroughAt time.Duration

	index int // among the resting, or -1
	line  *list.List
	place *list.Element // in that line, if it is due
}

// New returns a table with no searches.
func New[K comparable, V any](config Config) *Table[K, V] {
	return &Table[K, V]{config: config, searches: map[K]*search[K, V]{}, ringAt: never}
}

// A Request is what a search needs to know of one.
type Request struct {
	Missed     int           // its last [Turn.Missed] and one more, if it has looked in vain
	ThoroughAt time.Duration // its last turn's, if it has had one
	First      bool          // others may be waiting for it, as for a transaction that has the write turn
}

// A Waiter is a parked request.
type Waiter[K comparable, V any] struct {
	table  *Table[K, V]
	search *search[K, V]
	place  *list.Element // nil once it has left
	wake   func(Turn[K, V])
}

// A Turn lets a parked request go on. Unless another has found the writer, it must be ended once, by [Turn.Miss],
// [Turn.Drop] or [Table.Found]. The zero value, and one that has ended, do nothing.
type Turn[K comparable, V any] struct {
	Found      bool          // by another request
	Where      V             // as that one said
	Missed     int           // how often the search has
	Thorough   bool          // it is time to ask even those for whom an answer is dear
	ThoroughAt time.Duration // when it last was

	table  *Table[K, V]
	search *search[K, V]
}

// Open returns how many searches there are.
func (t *Table[K, V]) Open() int { return int(t.open.Load()) }

// Parked returns how many requests are.
func (t *Table[K, V]) Parked() int { return int(t.parked.Load()) }

// Joins says whether a request that has yet to be tried should be parked, if it knows of no writer that is well.
// While the budget keeps a search from its turns, one such request a second is tried instead.
func (t *Table[K, V]) Joins(key K) bool {
	if t.open.Load() == 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s, now := t.searches[key], t.config.Now()
	if s != nil && now-s.turnAt >= thoroughEvery {
		s.turnAt = now
		return false
	}
	return s != nil
}

// Park calls wake once, perhaps before it returns, unless the waiter leaves first. wake must not block.
func (t *Table[K, V]) Park(key K, r Request, wake func(Turn[K, V])) *Waiter[K, V] {
	t.mu.Lock()
	s, now := t.searches[key], t.config.Now()
	if s == nil {
		s = &search[K, V]{key: key, missed: r.Missed, turnAt: now, thoroughAt: cmp.Or(r.ThoroughAt, now), index: -1}
		s.due = now + t.pause(s)
		t.searches[key] = s
		t.open.Add(1)
	}
	w := &Waiter[K, V]{table: t, search: s, wake: wake}
	if r.First {
		w.place = s.waiters.PushFront(w)
	} else {
		w.place = s.waiters.PushBack(w)
	}
	if t.parked.Add(1); s.waiters.Len() == 1 {
		t.schedule(s)
	}
	t.unlock(now)
	return w
}

// Leave says whether the request was still parked. If not, it has been woken, or is about to be.
func (w *Waiter[K, V]) Leave() bool {
	t := w.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.place == nil {
		return false
	}
	if t.remove(w); w.search.waiters.Len() == 0 {
		t.schedule(w.search)
	}
	return true
}

// Wait is Park for a goroutine, on the real clock. It returns false if there was no turn in time, or ctx has ended.
func (t *Table[K, V]) Wait(ctx context.Context, key K, r Request, longest time.Duration) (_ Turn[K, V], ok bool) {
	turns, late := make(chan Turn[K, V], 1), time.NewTimer(longest)
	defer late.Stop()
	w := t.Park(key, r, func(turn Turn[K, V]) { turns <- turn })
	select {
	case turn := <-turns:
		return turn, true
	case <-late.C:
	case <-ctx.Done():
	}
	if !w.Leave() {
		turn := <-turns
		turn.Drop()
	}
	return Turn[K, V]{}, false
}

// Found ends the search for key, if there is one, and lets all its requests go on. Anyone may call it.
func (t *Table[K, V]) Found(key K, where V) {
	if t.open.Load() == 0 {
		return
	}
	t.mu.Lock()
	s := t.searches[key]
	if s == nil {
		t.mu.Unlock()
		return
	}
	waiters, now := make([]*Waiter[K, V], 0, s.waiters.Len()), t.config.Now()
	for s.waiters.Len() > 0 {
		waiters = append(waiters, t.remove(s.next()))
	}
	s.turns = 0
	if t.schedule(s); s.charged {
		t.paidUntil -= reward * turnCost
	}
	found := Turn[K, V]{Found: true, Where: where, Missed: s.missed, Thorough: true}
	t.unlock(now)
	for _, w := range waiters {
		w.wake(found)
	}
}

// Taken says whether the turn has yet to be ended by its own methods.
func (turn *Turn[K, V]) Taken() bool { return turn.search != nil }

// Miss ends a turn that has found no writer.
func (turn *Turn[K, V]) Miss() { turn.end(1) }

// Drop ends a turn that has shown nothing, since its request has no more time, or nobody waits for it.
func (turn *Turn[K, V]) Drop() { turn.end(0) }

func (turn *Turn[K, V]) end(missed int) {
	t, s := turn.table, turn.search
	if turn.search = nil; s == nil {
		return
	}
	t.mu.Lock()
	now := t.config.Now()
	if t.searches[s.key] == s {
		s.turns, s.missed = s.turns-1, s.missed+missed
		s.due = now + t.pause(s)
		t.schedule(s)
	}
	t.unlock(now)
}

func (t *Table[K, V]) pause(s *search[K, V]) time.Duration {
	if s.missed == 0 {
		return 0
	}
	return t.config.Pauses.Draw(s.missed, t.config.Random)
}

func (s *search[K, V]) next() *Waiter[K, V] { return s.waiters.Front().Value.(*Waiter[K, V]) }

func (t *Table[K, V]) remove(w *Waiter[K, V]) *Waiter[K, V] {
	w.search.waiters.Remove(w.place)
	w.place = nil
	t.parked.Add(-1)
	return w
}

// schedule has a search rest until it is due, or forgets one that has no requests.
func (t *Table[K, V]) schedule(s *search[K, V]) {
	if s.index >= 0 {
		heap.Remove(&t.resting, s.index)
	} else if s.line != nil {
		s.line.Remove(s.place)
		s.line = nil
	}
	switch {
	case s.waiters.Len() > 0:
		heap.Push(&t.resting, s)
	case s.turns == 0:
		delete(t.searches, s.key)
		t.open.Add(-1)
	}
}

// unlock ends every change. It gives the turns that are due, and sets the timer for the next.
func (t *Table[K, V]) unlock(now time.Duration) {
	for len(t.resting) > 0 && t.resting[0].due <= now {
		s := heap.Pop(&t.resting).(*search[K, V])
		switch {
		case s.missed == 0 && s.turns == 0:
			s.line = &t.fresh
		case s.missed < oldAfter:
			s.line = &t.young
		default:
			s.line = &t.old
		}
		s.place = s.line.PushBack(s)
	}
	var wakes []func()
	line, at := t.nextLine(now)
	for ; at <= now; line, at = t.nextLine(now) {
		wakes = append(wakes, t.giveTurn(line.Front().Value.(*search[K, V]), now))
	}
	if len(t.resting) > 0 {
		at = min(at, t.resting[0].due)
	}
	if at < t.ringAt {
		t.ringAt = at
		t.config.After(at-now, func() { t.ring(at) })
	}
	t.mu.Unlock()
	for _, wake := range wakes {
		wake()
	}
}

func (t *Table[K, V]) ring(at time.Duration) {
	t.mu.Lock()
	if t.ringAt == at {
		t.ringAt = never
	}
	t.unlock(t.config.Now())
}

// nextLine says whose turn is next, and when that may be given.
func (t *Table[K, V]) nextLine(now time.Duration) (*list.List, time.Duration) {
	line, paced := &t.young, t.pacedUntil-gapBurst
	if line.Len() == 0 || t.oldNext && t.old.Len() > 0 {
		line = &t.old
	}
	paid := max(paced, t.paidUntil-Burst*turnCost)
	switch {
	case line.Len() > 0 && (t.fresh.Len() == 0 || paid <= now):
		return line, paid
	case t.fresh.Len() > 0:
		return &t.fresh, paced
	}
	return nil, never
}

func (t *Table[K, V]) giveTurn(s *search[K, V], now time.Duration) (wake func()) {
	if t.pacedUntil = max(t.pacedUntil, now) + leastGap; s.line != &t.fresh {
		t.paidUntil, t.oldNext, s.charged = max(t.paidUntil, now)+turnCost, s.line != &t.old, true
	}
	w, turn := t.remove(s.next()), Turn[K, V]{Missed: s.missed, table: t, search: s}
	if turn.Thorough = s.missed == 0 || now-s.thoroughAt >= thoroughEvery; turn.Thorough {
		s.thoroughAt = now
	}
	turn.ThoroughAt = s.thoroughAt
	s.turns, s.turnAt, s.due = s.turns+1, now, now+overtakeAfter
	t.schedule(s)
	return func() { w.wake(turn) }
}

// byDue is a heap, with the earliest first.
type byDue[K comparable, V any] []*search[K, V]

func (h *byDue[K, V]) Len() int           { return len(*h) }
func (h *byDue[K, V]) Less(a, b int) bool { return (*h)[a].due < (*h)[b].due }

func (h *byDue[K, V]) Swap(a, b int) {
	all := *h
	all[a], all[b] = all[b], all[a]
	all[a].index, all[b].index = a, b
}

func (h *byDue[K, V]) Push(item any) {
	s := item.(*search[K, V])
	s.index, *h = len(*h), append(*h, s)
}

func (h *byDue[K, V]) Pop() any {
	all := *h
	s := all[len(all)-1]
	s.index, all[len(all)-1], *h = -1, nil, all[:len(all)-1]
	return s
}

// RealTime returns the Config of a process.
func RealTime(pauses backoff.Policy) Config {
	start := time.Now()
	return Config{
		Pauses: pauses, Random: rand.Int64N,
		Now: func() time.Duration { return time.Since(start) }, After: func(d time.Duration, f func()) { time.AfterFunc(d, f) },
	}
}
