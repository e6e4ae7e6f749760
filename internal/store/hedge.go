package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"paddock/internal/base/health"
	"paddock/internal/base/pace"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

const (
	// A store that has been silent for checkEvery is probed. If it stays silent as long again, the
	// call goes to the next store too. So a busy group gets no extra work, and a paused store costs 50 ms.
	checkEvery = 25 * time.Millisecond
	probeWait  = checkEvery * 4 / 5 // so that the next check has a verdict
	// A store that answers, but not this call, may have a slow disk.
	slowAfter     = 500 * time.Millisecond
	slowBytesPerS = 16 << 20
)

// stores sends calls to whichever store of a group is quick to answer.
type stores struct {
	peers              *caller
	uploads, unhurried perGroup[uploadGate]
	reads              perGroup[readGate]
	readQueues         perGroup[readQueue] // by the store that a read tries first
}

// perGroup holds one kind of call's gate for each group, by its first store.
type perGroup[L any] struct{ all sync.Map }

func (l *perGroup[L]) of(group []string, create func() *L) *L {
	gate, ok := l.all.Load(group[0])
	if !ok {
		gate, _ = l.all.LoadOrStore(group[0], create())
	}
	return gate.(*L)
}

func (s *stores) fitness(store string, group []string) health.Fitness {
	return s.peers.Health().Fitness(store, group, probeWait, s.peers.Now())
}

func (s *stores) noteFailure(store string) { s.peers.Health().CallFailed(store, s.peers.Now()) }

// allowance is how long a store may take over a call before it counts as slow.
func (q *request) allowance() time.Duration {
	return slowAfter + time.Duration(q.size())*time.Second/slowBytesPerS
}

// order returns a group's stores as a call about name tries them. A name keeps to one store, whose
// cache then has its files, unless that one is slow or has failed.
func (s *stores) order(group []string, name string) []string {
	type ranked struct {
		store string
		health.Fitness
	}
	first := int(xxhash.Sum64String(name) >> 32 % uint64(len(group)))
	all := make([]ranked, len(group))
	for i := range all {
		store := group[(first+i)%len(group)]
		all[i] = ranked{store, s.fitness(store, group)}
		if all[i].Fitness != health.Well {
			s.peers.Probe(store, timing.Heartbeat) // or nothing would say that it has recovered
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.Fitness, b.Fitness) })
	order := make([]string, len(all))
	for i, r := range all {
		order[i] = r.store
	}
	return order
}

// nearFirst puts a store of this zone first, if it is well. It may have to read its disk, so this is for files that no client waits
// for, such as those of standbys' copies. They would otherwise be most of the bytes between zones after many wakes.
func (s *stores) nearFirst(order []string) {
	near := func(store string) bool {
		return s.peers.Health().InZone(store) && s.fitness(store, order) == health.Well
	}
	if i := slices.IndexFunc(order, near); i > 0 {
		store := order[i]
		copy(order[1:], order[:i])
		order[0] = store
	}
}

// race tries a call once at each store of a group, as far as needed, and returns the first final
// answer. It goes on to the next store as soon as one fails, and also if one is silent or slow.
func (s *stores) race(ctx context.Context, group []string, q *request) ([]byte, error) {
	return s.raceAfter(ctx, group, q, 0)
}

// raceAfter gives a silent or slow store at least so long.
func (s *stores) raceAfter(ctx context.Context, group []string, q *request, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	r := &race{stores: s, ctx: ctx, q: q, patience: patience, order: s.order(group, q.name), replies: make(chan reply, len(group))}
	if q.op == opRead && pace.RankOf(ctx) == pace.Background {
		s.nearFirst(r.order)
	}
	if q.via != nil {
		if i := slices.Index(r.order, *q.via); i > 0 {
			r.order = slices.Insert(slices.Delete(r.order, i, i+1), 0, *q.via)
		}
	}
	defer func() {
		// No attempt may still be reading the caller's data after the return.
		for cancel(); r.running > 0; r.running-- {
			<-r.replies
		}
	}()
	timer := time.NewTimer(checkEvery)
	defer timer.Stop()
	for r.next(); r.running > 0; {
		select {
		case <-timer.C:
			r.check()
			// Thousands of calls in a busy store's queue must not all keep waking to look at it.
			timer.Reset(max(checkEvery, time.Since(r.startedAt)/2))
		case got := <-r.replies:
			r.running--
			if r.settles(got.err) {
				if q.via != nil {
					*q.via = got.store
				}
				return got.data, got.err
			}
			r.next()
		}
	}
	if r.elsewhere > 0 {
		return nil, errElsewhere
	}
	return nil, cmp.Or(r.failure, fmt.Errorf("%w: only one store says that the file is missing", errUnavailable))
}

type reply struct {
	store string
	data  []byte
	err   error
}

type race struct {
	stores   *stores
	ctx      context.Context
	q        *request
	patience time.Duration
	order    []string
	replies  chan reply

	started, running                int
	startedAt                       time.Time // of the latest attempt
	missing, elsewhere, wrong, full int
	failure                         error
}

func (r *race) next() {
	if r.started == len(r.order) {
		return
	}
	store := r.order[r.started]
	r.started, r.running, r.startedAt = r.started+1, r.running+1, time.Now()
	q := *r.q
	if r.started > 1 {
		q.room = nil // the first attempt may still fill it
	}
	go func() {
		data, err := ask(r.ctx, r.stores.peers, store, &q)
		if r.ctx.Err() == nil && (errors.Is(err, peer.ErrNotSent) || errors.Is(err, peer.ErrBroken)) {
			r.stores.noteFailure(store)
		}
		r.replies <- reply{store, data, err}
	}()
}

// check decides whether the latest attempt has had time enough. If the next store has been slow
// too, the group is overloaded, and a second attempt would only make that worse.
func (r *race) check() {
	if r.started == len(r.order) {
		return
	}
	s, store, next, waited := r.stores, r.order[r.started-1], r.order[r.started], time.Since(r.startedAt)
	if waited > r.q.allowance() {
		s.noteFailure(store)
	}
	own, other := s.fitness(store, r.order), s.fitness(next, r.order)
	givenUp := own == health.Absent || waited > r.q.allowance()
	if givenUp && other < own && waited >= r.patience {
		r.next()
		return
	}
	s.peers.Probe(store, checkEvery)
	s.peers.Probe(next, checkEvery) // if neither answers, the trouble is this worker's
}

// settles says whether one store's answer is the group's. Any one store may lack a file, the
// latest map, room or its own directory, so those answers take two.
func (r *race) settles(err error) bool {
	switch {
	case errors.Is(err, storage.ErrNoFile):
		r.missing++
		return r.missing == 2
	case errors.Is(err, errElsewhere):
		r.elsewhere++
		return r.elsewhere == 2
	case errors.Is(err, storage.ErrWrongStorage):
		r.wrong++
		r.failure = fmt.Errorf("%w: %s", errUnavailable, err.Error())
		return r.wrong == 2
	case errors.Is(err, storage.ErrFull):
		r.full++
		r.failure = fmt.Errorf("%w: %s", errUnavailable, err.Error())
		return r.full == 2
	case !final(err):
		r.failure = err
	}
	return final(err)
}
