package sim

import (
	"errors"
	"fmt"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/quorum/quorumtest"
)

type store struct {
	process
	index   int
	core    *quorum.Store
	table   *quorumtest.Table
	old     *quorumtest.Table // an earlier state of its disk
	syncing bool
}

func newStore(w *world, i int) *store {
	s := &store{index: i, table: quorumtest.NewTable(), old: quorumtest.NewTable()}
	s.process = process{world: w, name: fmt.Sprint("s", i), start: s.boot, stop: func() {}}
	s.crash = func() {
		s.end()
		s.table = s.table.Durable()
	}
	s.ageDisk = func() { s.table = s.old.Durable() }
	w.byName[s.name] = &s.process
	return s
}

func (s *store) boot() {
	w := s.world
	s.begin()
	s.syncing = false
	s.core = quorum.New(quorum.Config{
		Peers: [2]string{w.stores[(s.index+1)%3].name, w.stores[(s.index+2)%3].name},
		Start: w.rand.Uint64(), Table: s.table,
		Send: func(to string, msg []byte) {
			peer := w.stores[to[1]-'0']
			w.send(s.name, to, msg, func() {
				if err := peer.core.Receive(s.name, msg); err != nil {
					w.fail("%s: %v", to, err)
				}
				peer.sync()
			})
		},
	})
	s.every(quorum.TickEvery, func() {
		s.core.Tick()
		s.sync()
		if w.chance(0.002) {
			s.old = s.table.Durable()
		}
	})
}

func (s *store) sync() {
	mark, needed := s.core.Unsynced()
	if !needed || s.syncing {
		return
	}
	s.syncing = true
	s.after(s.syncTime(), func() {
		s.syncing = false
		s.table.Sync()
		s.core.Synced(mark)
		s.sync()
	})
}

// heads is a worker's client of the stores. It asks one, and then the others if that one is slow.
type heads struct{ *worker }

var (
	errTimeout  = errors.New("storage timed out")
	errMarooned = errors.New("marooned")
)

func (h heads) call(request headCall, done func(storage.State, error)) {
	w, life, over := h.world, h.life, false
	finish := func(state storage.State, err error) {
		if !over && h.life == life {
			over = true
			w.logf("%s storage op %v %s %d/%v: promised %d, head %v at %d %v, error %v", h.name, request.Op, request.Name,
				request.State.Promised, request.State.Head.Version, state.Promised, state.Head.Version, state.Head.TXID, state.Head.Members, err)
			done(state, err)
		}
	}
	if h.health.Has(health.Marooned) {
		h.after(0, func() { finish(storage.State{}, errMarooned) })
		return
	}
	hear := func(a quorum.Answer) {
		switch a.Result {
		case quorum.OK:
			finish(a.State, nil)
		case quorum.Stale:
			finish(a.State, storage.ErrStale)
		}
	}
	if h.astray {
		h.after(time.Millisecond, func() { hear(w.elsewhere.call(request)) })
		return
	}
	h.after(3*time.Second, func() { finish(storage.State{}, errTimeout) })
	var ask func(i int)
	ask = func(i int) {
		if over {
			return
		}
		s := w.stores[i%3]
		w.send(h.name, s.name, nil, func() {
			s.serve(request, func(a quorum.Answer) {
				if tenant, head := w.history(request.Name), request.State.Head; a.Result == quorum.OK && head.Compare(tenant.settled) > 0 {
					tenant.settled = head.Version
				}
				w.send(s.name, h.name, nil, func() { hear(a) })
			})
		})
		h.after(50*time.Millisecond, func() { ask(i + 1) })
	}
	first := w.rand.IntN(3)
	h.after(w.upTo(w.StorageDelay), func() { ask(first) })
}

func (s *store) serve(request headCall, answer func(quorum.Answer)) {
	if s.world.Bucket {
		answer(s.world.bucket.call(request))
		return
	}
	s.core.Call(request.Request, answer)
	s.sync()
}

func (h heads) Read(tenant string, done func(storage.State, error)) {
	h.call(headCall{Request: quorum.Request{Op: quorum.Read, Name: tenant}}, done)
}

func (h heads) Claim(tenant string, n lease.Number, done func(lease.Head, error)) {
	h.call(headCall{Request: quorum.ClaimOf(tenant, n, h.world.rand.Uint64())}, func(state storage.State, err error) { done(state.Head, err) })
}

func (h heads) Publish(tenant string, head lease.Head, done func(error)) {
	h.Reopen(tenant, lease.Version{}, head, done)
}

func (h heads) Reopen(tenant string, cold lease.Version, head lease.Head, done func(error)) {
	h.call(headCall{quorum.PublishOf(tenant, head), cold}, func(_ storage.State, err error) { done(err) })
}
