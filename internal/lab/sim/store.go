package sim

import (
	"errors"
	"fmt"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/quorum/quorumtest"
)

type store struct {
	process
	peers   []string
	core    *quorum.Store
	disk    storeDisk
	old     storeDisk // an earlier state of it
	syncing bool
	seating
}

// A storeDisk is a store's directory. Only its table has writes that await an fsync.
type storeDisk struct {
	table     *quorumtest.Table
	directory uint64
	minutes   olddisk.Minutes
	stamp     olddisk.Stamp
}

func (d storeDisk) durable() storeDisk {
	d.table = d.table.Durable()
	return d
}

func newStore(w *world, i int) *store {
	s := new(store)
	for _, d := range []*storeDisk{&s.disk, &s.old} {
		*d = storeDisk{table: quorumtest.NewTable(), directory: uint64(w.newDirectory())}
	}
	s.process = process{world: w, name: fmt.Sprint("s", i), start: s.boot, stop: s.leave}
	s.crash = func() {
		s.end()
		if s.disk = s.disk.durable(); s.seat.Seated() && s.relied == nil {
			s.relied = s.disk.table.Durable()
		}
		if w.chance(0.3) {
			s.old = s.disk.durable()
		}
	}
	s.ageDisk = func() { s.disk, s.aged = s.old.durable(), true }
	w.byName[s.name] = &s.process
	return s
}

func (w *world) store(name string) *store { return w.stores[name[1]-'0'] }

func (w *world) group() (names []string) {
	for _, s := range w.stores {
		names = append(names, s.name)
	}
	return names
}

func (s *store) peer(i int) *store { return s.world.store(s.peers[i]) }

func (s *store) boot() {
	w := s.world
	s.begin()
	s.peers, s.syncing = voting.Peers(w.group(), s.name), false
	s.seekSeat()
	s.core = quorum.New(quorum.Config{
		Peers: s.peers, Start: w.rand.Uint64(), Table: s.disk.table,
		Send: func(to string, msg []byte) {
			if !s.seat.Seated() {
				return
			}
			peer := w.store(to)
			w.send(s.name, to, msg, func() { peer.receive(s.name, msg) })
		},
	})
	s.every(quorum.TickEvery, func() {
		s.core.Tick()
		s.sync()
		s.greet()
		if w.chance(0.002) {
			s.old = s.disk.durable()
		}
	})
}

func (s *store) receive(from string, msg []byte) {
	if !s.seat.Seated() {
		return
	}
	if err := s.core.Receive(from, msg); err != nil {
		s.world.fail("%s: %v", s.name, err)
	}
	s.sync()
}

func (s *store) sync() {
	mark, needed := s.core.Unsynced()
	if !needed || s.syncing {
		return
	}
	s.syncing = true
	s.after(s.syncTime(), func() {
		s.syncing = false
		if table := s.disk.table; s.mayCrash(0.003) { // after the fsync, and before the witness
			s.disk.table = table
			s.fsync()
			return
		}
		s.fsync()
		s.core.Synced(mark)
		s.sync()
	})
}

func (s *store) fsync() {
	if s.disk.table.Sync(); !s.stamping {
		return
	}
	if s.disk.stamp.At.Count++; s.up {
		s.witness(s.disk.directory, s.disk.stamp.At)
	}
}

// heads is a worker's client of the stores. It asks one, and then the others if that one is slow.
type heads struct{ *worker }

var (
	errTimeout  = errors.New("storage timed out")
	errIsolated = errors.New("isolated")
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
	if h.health.Has(health.Isolated) {
		h.after(0, func() { finish(storage.State{}, errIsolated) })
		return
	}
	hear := func(a quorum.Answer) {
		switch {
		case h.onOldStorage():
			finish(storage.State{}, storage.ErrWrongStorage)
		case a.Result == quorum.OK:
			finish(a.State, nil)
		case a.Result == quorum.Stale:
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
		s := w.stores[i%voting.Holding]
		w.send(h.name, s.name, nil, func() {
			s.serve(request, func(a quorum.Answer) {
				if tenant, head := w.history(request.Name), request.State.Head; a.Result == quorum.OK && head.Compare(tenant.settled) > 0 {
					tenant.settled = head.Version
				}
				w.send(s.name, h.name, nil, func() { h.hearLate(request, a, hear) })
			})
		})
		h.after(50*time.Millisecond, func() { ask(i + 1) })
	}
	first := w.rand.IntN(voting.Holding)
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

func (h heads) Glance(tenant string, done func(storage.State, error)) {
	op := quorum.Glance
	if h.world.Bucket || h.astray {
		op = quorum.Read
	}
	h.call(headCall{Request: quorum.Request{Op: op, Name: tenant}}, done)
}

func (h heads) Claim(tenant string, n lease.Number, done func(lease.Head, error)) {
	h.call(headCall{Request: quorum.ClaimOf(tenant, n, h.world.rand.Uint64())}, func(state storage.State, err error) { done(state.Head, err) })
}

func (h heads) Publish(tenant string, head lease.Head, done func(error)) {
	h.Reopen(tenant, lease.Version{}, head, done)
}

func (h heads) Settle(tenant string, head lease.Head, done func(error)) {
	h.Publish(tenant, head, done)
}

func (h heads) Reopen(tenant string, cold lease.Version, head lease.Head, done func(error)) {
	h.call(headCall{quorum.PublishOf(tenant, head), cold}, func(_ storage.State, err error) { done(err) })
}
