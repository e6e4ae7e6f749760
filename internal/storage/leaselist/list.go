package leaselist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/parallel"
)

// A list is what one process knows of one worker's list. It has every name of each version that it has read or written, until it drops that name.
type list struct {
	*Lists
	worker string

	// summing is held while the summary is read or written, and guards the next two.
	summing chan struct{}
	summary summary // without its names
	etag    string

	// unsure says that the stored list may not be as this process left it, so that a summary should follow soon.
	unsure atomic.Bool

	mu       sync.Mutex
	opened   bool // it has been read, and has a summary
	entries  map[string]*entry
	lanes    [lanes]laneState
	turn     int           // the lane that was taken last
	next     *batch        // waits for a lane
	dropping []string      // have left the entries, but perhaps not the stored list
	summedAt time.Duration // when the summary was last written or first read
	epoch    uint64        // of the last call of hold
}

type entry struct {
	until    time.Duration // a write of the head may begin before this
	stays    time.Duration // a write may arrive before this
	lingers  time.Duration
	writing  int
	uses     uint64 // changes whenever a look at the head goes out of date
	held     uint64 // the epoch in which the worker last had a replica
	wrote    bool   // the head may have been written under this entry
	cold     bool   // by the last such write
	inFlight *batch // that is to list it
}

type laneState struct {
	busy   bool
	etag   string
	tag    tag
	serial uint64            // counts the versions that this process has had
	names  map[string]uint64 // each with the serial of the last version that added it
}

// A batch is the names of one write of a lane.
type batch struct {
	names  []string
	urgent bool
	done   chan struct{}
	err    error
}

func newList(ls *Lists, worker string) *list {
	l := &list{Lists: ls, worker: worker, summing: make(chan struct{}, 1), entries: map[string]*entry{}, epoch: 1}
	for i := range l.lanes {
		l.lanes[i].names = map[string]uint64{}
	}
	return l
}

func (l *list) entry(name string) *entry {
	e := l.entries[name]
	if e == nil {
		e = new(entry)
		l.entries[name] = e
	}
	return e
}

func (l *list) expect(urgent bool, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entry(name)
	e.lingers = max(e.lingers, l.Uptime()+callLimit)
	l.enlist(name, e, urgent)
	l.dispatch()
}

// hold takes the tenants of which the worker now has replicas.
func (l *list) hold(names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epoch++
	for _, name := range names {
		e := l.entry(name)
		e.held = l.epoch
		l.enlist(name, e, false)
	}
	l.dispatch()
}

func (l *list) admit(ctx context.Context, name string, open bool) (func(Outcome), error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entry(name)
	e.writing++
	for b := l.enlist(name, e, true); b != nil; b = l.enlist(name, e, true) {
		l.dispatch()
		if err := l.await(ctx, b); err != nil {
			e.writing--
			return nil, fmt.Errorf("adding %s to the list of leases: %w", name, err)
		}
	}
	began := l.Uptime()
	e.uses, e.wrote, e.cold = e.uses+1, true, false
	uses := e.uses
	return func(o Outcome) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if e.writing--; o == Unknown {
			e.stays = max(e.stays, began+lateness)
		}
		if open || e.held == l.epoch {
			e.lingers = l.Uptime() + linger
		}
		e.cold = o == Applied && !open && e.uses == uses && e.writing == 0 && began >= e.stays
		e.uses++
	}, nil
}

func (l *list) await(ctx context.Context, b *batch) error {
	l.mu.Unlock()
	defer l.mu.Lock()
	defer func(began time.Time) { l.waits.Add(time.Since(began).Seconds()) }(time.Now())
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enlist returns the batch that a write of the head must wait for, if any.
func (l *list) enlist(name string, e *entry, urgent bool) *batch {
	if l.Uptime() < e.until {
		return nil
	}
	if e.inFlight == nil {
		if l.next == nil {
			l.next = &batch{done: make(chan struct{})}
		}
		e.inFlight, l.next.names = l.next, append(l.next.names, name)
	}
	if e.inFlight == l.next && urgent {
		l.next.urgent = true
	}
	return e.inFlight
}

// dispatch gives the next batch a lane: any that is free if it is urgent, and otherwise only while all are. Lanes take
// turns, since some servers allow a key one write a second.
func (l *list) dispatch() {
	if l.next == nil || !l.next.urgent && slices.ContainsFunc(l.lanes[:], func(s laneState) bool { return s.busy }) {
		return
	}
	for range lanes {
		if l.turn = (l.turn + 1) % lanes; !l.lanes[l.turn].busy {
			l.lanes[l.turn].busy = true
			go l.write(l.turn, l.next)
			l.next = nil
			return
		}
	}
}

func (l *list) write(i int, b *batch) {
	ctx, cancel := context.WithTimeout(context.Background(), callLimit)
	defer cancel()
	began := l.Uptime()
	for b.err = l.open(ctx); b.err == nil; {
		if b.err = l.writeLane(ctx, i, b.names); !errors.Is(b.err, ErrConflict) {
			break
		}
		if b.err = l.readLane(ctx, i); b.err != nil {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range b.names {
		e := l.entries[name]
		if e.inFlight = nil; b.err == nil {
			e.until = max(e.until, began+term)
		}
	}
	close(b.done)
	l.lanes[i].busy = false
	l.dispatch()
}

func (l *list) writeLane(ctx context.Context, i int, more []string) error {
	s := &l.lanes[i]
	l.mu.Lock()
	for _, name := range more {
		s.names[name] = s.serial + 1
	}
	next, etag := lane{newTag(), slices.Collect(maps.Keys(s.names))}, s.etag
	l.mu.Unlock()
	etag, err := l.swap(ctx, laneKey(l.worker, i), etag, &next)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		s.etag, s.tag, s.serial = etag, next.tag, s.serial+1
	}
	return err
}

// swap tells its own write from a rival's, after a lost reply.
func (ls *Lists) swap(ctx context.Context, key, etag string, o object) (string, error) {
	ls.writes.Inc()
	data := encode(o)
	etag, err := ls.bucket.Swap(ctx, key, etag, data)
	if errors.Is(err, ErrConflict) {
		if found, etag, failure := ls.bucket.Get(ctx, key); failure != nil || slices.Equal(found, data) {
			return etag, failure
		}
	}
	return etag, err
}

// readLane is for whoever has the lane.
func (l *list) readLane(ctx context.Context, i int) error {
	var found lane
	etag, err := l.loadOrReset(ctx, laneKey(l.worker, i), &found)
	if err == nil {
		l.takeLane(i, etag, found)
		l.unsure.Store(true)
	}
	return err
}

func (l *list) takeLane(i int, etag string, found lane) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.lanes[i]
	s.etag, s.tag, s.serial = etag, found.tag, s.serial+1
	for _, name := range found.names {
		s.names[name] = s.serial
	}
	l.inherit(found.names)
}

// inherit takes names that another process has listed. It may write their heads for a term from now, at the latest.
func (l *list) inherit(names []string) {
	stays := l.Uptime() + term + lateness
	for _, name := range names {
		e := l.entry(name)
		e.stays, e.uses, e.wrote, e.cold = stays, e.uses+1, true, false
	}
}

// lockSummary waits no longer than its caller.
func (l *list) lockSummary(ctx context.Context) (unlock func(), _ error) {
	select {
	case l.summing <- struct{}{}:
		return func() { <-l.summing }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *list) isOpen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opened
}

// open reads the list, once. It writes a summary if there is none, since that is how readers find the lanes.
func (l *list) open(ctx context.Context) error {
	if l.isOpen() {
		return nil
	}
	unlock, err := l.lockSummary(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if l.isOpen() {
		return nil
	}
	var found [lanes]lane
	var etags [lanes]string
	if err := parallel.Times(ctx, parallel.All, lanes+1, func(ctx context.Context, i int) (err error) {
		if i == lanes {
			return l.readSummary(ctx)
		}
		etags[i], err = l.loadOrReset(ctx, laneKey(l.worker, i), &found[i])
		return err
	}); err != nil {
		return err
	}
	for i := range found {
		if found[i].tag == l.summary.covers[i] {
			found[i].names = nil
		}
		l.takeLane(i, etags[i], found[i])
	}
	if l.summary.tag == 0 {
		if err := l.writeSummary(ctx); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.opened, l.summedAt = true, l.Uptime()
	return nil
}
