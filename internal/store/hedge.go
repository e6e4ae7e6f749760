package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"paddock/internal/base/health"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/store/slots"
)

const (
	// A store that has been silent for checkEvery is probed. If it stays silent as long again, the
	// call goes to the next store too. So a busy group gets no extra work, and a paused store costs 50 ms.
	checkEvery = 25 * time.Millisecond
	// A store that answers, but not this call, may have a slow disk.
	slowAfter     = 500 * time.Millisecond
	slowBytesPerS = 16 << 20
	shunFor       = 2 * time.Second
)

var epoch = time.Now()

// stores sends calls to whichever store of a group is quick to answer.
type stores struct {
	peers     *caller
	standings sync.Map // by name: *standing
}

// A standing is what a client has seen of one store. Times count from epoch.
type standing struct {
	name      string
	heardAt   atomic.Int64
	shunnedAt atomic.Int64 // 0 unless calls try the other stores first
	probing   atomic.Bool
	uploads   *window // its group's, if it is the first there
}

func now() int64 { return int64(time.Since(epoch)) }

func (s *stores) of(name string) *standing {
	entry, ok := s.standings.Load(name)
	if !ok {
		entry, _ = s.standings.LoadOrStore(name, &standing{name: name, uploads: newWindow()})
	}
	return entry.(*standing)
}

// allowance is how long a store may take over a call before it counts as slow.
func (q *request) allowance() time.Duration {
	return slowAfter + time.Duration(q.size())*time.Second/slowBytesPerS
}

// order returns a group's stores as a call about name tries them. A name keeps to one store, whose
// cache then has its files, unless that one is slow or has failed.
func (s *stores) order(group []string, name string) []*standing {
	first := int(xxhash.Sum64String(name) >> 32 % uint64(len(group)))
	var well, slow, shunned []*standing
	waits := s.waits(group)
	for i := range group {
		i = (first + i) % len(group)
		h := s.of(group[i])
		switch at := h.shunnedAt.Load(); {
		case at != 0:
			shunned = append(shunned, h)
			if now()-at > int64(shunFor) {
				s.probe(h)
			}
		case health.Exceeds(waits[i], max(waits[(i+1)%len(group)], waits[(i+2)%len(group)])):
			slow = append(slow, h)
			s.peers.Probe(h.name, timing.Heartbeat) // or nothing would say that it has recovered
		default:
			well = append(well, h)
		}
	}
	return slices.Concat(well, slow, shunned)
}

func (s *stores) waits(group []string) (waits [slots.GroupSize]time.Duration) {
	for i, name := range group {
		waits[i] = s.peers.Health().Wait(name, s.peers.Now())
	}
	return waits
}

// probe asks in the background whether a store can answer calls.
func (s *stores) probe(h *standing) {
	if !h.probing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer h.probing.Store(false)
		r, err := askReport(context.Background(), s.peers, h.name)
		if err != nil || !r.Able {
			h.shunnedAt.Store(now())
			return
		}
		h.heardAt.Store(now())
		if at := h.shunnedAt.Load(); now()-at > int64(shunFor) {
			h.shunnedAt.CompareAndSwap(at, 0)
		}
	}()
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
			timer.Reset(max(checkEvery, time.Duration(now()-r.startedAt)/2))
		case got := <-r.replies:
			if r.running--; r.settles(got.err) {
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
	data []byte
	err  error
}

type race struct {
	stores   *stores
	ctx      context.Context
	q        *request
	patience time.Duration
	order    []*standing
	replies  chan reply

	started, running          int
	startedAt, checkedAt      int64 // of the latest attempt
	probed                    bool
	missing, elsewhere, wrong int
	failure                   error
}

func (r *race) next() {
	if r.started == len(r.order) {
		return
	}
	h := r.order[r.started]
	r.started, r.running, r.startedAt, r.probed = r.started+1, r.running+1, now(), false
	r.checkedAt = r.startedAt
	go func() {
		data, err := ask(r.ctx, r.stores.peers, h.name, r.q)
		if err == nil && r.q.op != opRead { // a store that is cut off from its peers still reads files
			h.heardAt.Store(now())
		} else if r.ctx.Err() == nil && (errors.Is(err, peer.ErrNotSent) || errors.Is(err, peer.ErrBroken)) {
			h.shunnedAt.Store(now())
		}
		r.replies <- reply{data, err}
	}()
}

// check decides whether the latest attempt has had time enough. If the next store has been slow
// too, the group is overloaded, and a second attempt would only make that worse.
func (r *race) check() {
	if r.started == len(r.order) {
		return
	}
	h, next, at := r.order[r.started-1], r.order[r.started], now()
	silent := h.heardAt.Load() < r.checkedAt
	gone := silent && r.probed
	slow := time.Duration(at-r.startedAt) > r.q.allowance()
	nextIsWell := next.shunnedAt.Load() == 0
	if gone || slow {
		h.shunnedAt.Store(at)
		if time.Duration(at-r.startedAt) >= r.patience && (nextIsWell || gone && next.heardAt.Load() >= r.checkedAt) {
			r.next()
			return
		}
	}
	if r.checkedAt, r.probed = at, silent; silent {
		r.stores.probe(h)
		if !nextIsWell {
			r.stores.probe(next)
		}
	}
}

// settles says whether one store's answer is the group's. Any one store may lack a file, the
// latest map or its own directory, so those answers take two.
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
	case !final(err):
		r.failure = err
	}
	return final(err)
}
