package store

import (
	"context"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// heads runs the quorum core on a real disk, network and clock.
type heads struct {
	table   *table
	start   uint64
	metrics *metrics
	health  *health.Table
	dirty   chan struct{}
	roused  chan struct{} // the core wants ticks

	// Copies of what the core knows, so that a probe never waits behind calls.
	merged, caughtUp atomic.Bool
	missed           []atomic.Uint64

	mu        sync.Mutex
	core      *quorum.Store
	syncing   uint64 // the mark of the last fsync that began
	lingering bool   // unhurried writes have come since, and lingered is set
	lingered  *time.Timer
}

func newHeads(cfg Config, d *disk.Disk, m *metrics) (*heads, error) {
	t := &table{disk: d, holder: cfg.Group[0], first: cfg.First, log: cfg.Logger}
	if err := t.setPlace(d.State(storage.SlotMapName).Head); err != nil {
		return nil, err
	}
	h := &heads{table: t, start: rand.Uint64(), metrics: m, health: cfg.Peers.Health(), dirty: make(chan struct{}, 1), roused: make(chan struct{}, 1)}
	h.lingered = time.NewTimer(disk.Linger)
	h.missed = make([]atomic.Uint64, len(cfg.peers()))
	h.core = quorum.New(quorum.Config{
		Peers: cfg.peers(), Start: h.start, Table: t, Refused: m.fenced.Inc, Published: d.NoteChange,
		Send: func(to string, msg []byte) {
			if d.Err() == nil && cfg.seated.Load() {
				cfg.Peers.Send(to, peer.StorePeer, cfg.calls.label(), msg)
			}
		},
	})
	return h, nil
}

// with gives the core an input, and starts an fsync if that calls for one.
func (h *heads) with(input func(*quorum.Store)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	input(h.core)
	h.merged.Store(h.core.Merged())
	h.caughtUp.Store(h.core.CaughtUp())
	for peer := range h.missed {
		h.missed[peer].Store(h.core.Missed(peer))
	}
	if h.core.Hurried() {
		parallel.Signal(h.dirty)
	} else if mark, _ := h.core.Unsynced(); mark > h.syncing && !h.lingering {
		h.lingering = true
		h.lingered.Reset(disk.Linger)
	}
	if !h.core.Idle() {
		parallel.Signal(h.roused)
	}
}

// sync is the group commit: each fsync covers all that arrived during the one before.
func (h *heads) sync(ctx context.Context) {
	for {
		select {
		case <-h.dirty:
		case <-h.lingered.C:
		case <-ctx.Done():
			return
		}
		h.mu.Lock()
		mark, needed := h.core.Unsynced()
		h.syncing, h.lingering = mark, false
		h.lingered.Stop()
		h.mu.Unlock()
		began := time.Now()
		if needed && h.table.disk.Sync() == nil {
			h.health.Waited(health.Disk, time.Since(began))
			pace.Clients.Note(time.Since(began))
			h.metrics.syncs.Inc()
			h.with(func(core *quorum.Store) { core.Synced(mark) })
		}
	}
}

// tick rests while the core is idle, since waking is most of what an idle store costs.
func (h *heads) tick(ctx context.Context) {
	for range pulse.Every(ctx, quorum.TickEvery) {
		h.with((*quorum.Store).Tick)
		select {
		case <-h.roused:
		case <-ctx.Done():
		}
	}
}

func (h *heads) receive(from string, batch [][]byte) {
	h.with(func(core *quorum.Store) {
		for _, msg := range batch {
			if err := core.Receive(from, msg); err != nil {
				h.table.log.Warn("ignored a message that is not from a peer of this release", "from", from, "error", err)
			}
		}
	})
}

func (h *heads) call(ctx context.Context, req quorum.Request) (storage.State, error) {
	answers := make(chan quorum.Answer, 1)
	h.with(func(core *quorum.Store) { core.Call(req, func(a quorum.Answer) { answers <- a }) })
	select {
	case a := <-answers:
		return a.State, resultErrors[a.Result]
	case <-ctx.Done():
		return storage.State{}, ctx.Err()
	}
}

var resultErrors = [...]error{
	quorum.OK: nil, quorum.Stale: storage.ErrStale, quorum.Unavailable: errUnavailable, quorum.Elsewhere: errElsewhere,
}

// admit is the fence for files: this store, or for a Read a quorum, must serve name, and have
// promised no more than n.
func (h *heads) admit(ctx context.Context, op quorum.Op, name string, n lease.Number) error {
	state, err := h.call(ctx, quorum.Request{Op: op, Name: name})
	if err == nil && !state.Admits(n) {
		return storage.ErrStale
	}
	return err
}

// awaitScan waits until the core has been through a peer's table, and has merged every name.
func (h *heads) awaitScan(ctx context.Context, peer int) bool {
	for scanning := true; scanning; {
		h.with(func(core *quorum.Store) { scanning = core.Scanning(peer) || !core.Merged() })
		if scanning && !ctxtime.Sleep(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

// takeIn merges a peer's state of a name, unless that has left the group. It says whether there was room.
func (h *heads) takeIn(name string, theirs storage.State) (taken bool) {
	h.with(func(core *quorum.Store) { taken = h.table.place.Load().gone(name) || core.TakeIn(name, theirs) })
	return taken
}

func (h *heads) reseated() (count uint64) {
	h.with(func(core *quorum.Store) { count = core.Reseated() })
	return count
}

// forget drops a name that has left the group by some map. It says whether that is still the store's.
func (h *heads) forget(name string, by *place) (current bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if current = h.table.place.Load() == by; current {
		h.table.disk.ForgetState(name, h.table.Get(name))
	}
	return current
}

// A table is the core's view of the disk.
type table struct {
	disk   *disk.Disk
	holder string // by which the map knows the group
	first  []string
	log    *slog.Logger
	place  atomic.Pointer[place]
	strays atomic.Bool // a peer's table has brought back a name that has left the group
}

// A place is a store's own copy of the map, and its group in that map, or -1.
type place struct {
	*slots.Map
	head     lease.Head
	group    int
	sealedAt time.Time   // when this store first saw the slots that are now arriving, if any are
	durable  atomic.Bool // it is known to be on disk, and witnessed
}

func (p *place) sealedFor() time.Duration {
	if p.sealedAt.IsZero() {
		return 0
	}
	return time.Since(p.sealedAt)
}

func (p *place) gone(name string) bool { return p.Gone(p.group, slots.Of(name)) }

// sameStays says whether none of the slots has moved since an earlier place. One that has may be back, and half forgotten (M10).
func (p *place) sameStays(earlier *place, these []int) bool {
	return p == earlier || !slices.ContainsFunc(these, func(slot int) bool { return p.Stay(slot) != earlier.Stay(slot) })
}

func (t *table) setPlace(head lease.Head) error {
	m, err := decodeMap(head, t.first)
	if err != nil {
		t.place.Store(&place{Map: slots.First(t.first), head: head, group: -1})
		return err
	}
	next := &place{Map: m, head: head, group: m.Group(t.holder)}
	if arriving := m.Arriving(next.group); len(arriving) > 0 {
		next.sealedAt = time.Now()
		if old := t.place.Load(); old != nil && slices.Contains(old.Arriving(next.group), arriving[0]) {
			next.sealedAt = old.sealedAt
		}
	}
	t.place.Store(next)
	return nil
}

// decodeMap reads the map from its head. Until there is one, the first group has everything.
func decodeMap(head lease.Head, first []string) (*slots.Map, error) {
	if head.Lease == 0 {
		return slots.First(first), nil
	}
	return slots.Decode(head.Settings)
}

func (t *table) Get(name string) storage.State { return t.disk.State(name) }

func (t *table) Scan(after string) iter.Seq2[string, storage.State] { return t.disk.States(after) }

func (t *table) Put(name string, old, next storage.State) {
	t.disk.PutState(name, old, next)
	if t.place.Load().gone(name) {
		t.strays.Store(true)
	}
	if name == storage.SlotMapName {
		if err := t.setPlace(next.Head); err != nil {
			t.log.Error("serving nothing, since the store map can't be read", "error", err)
		}
	}
}

func (t *table) Serves(name string) bool {
	p := t.place.Load()
	return name == storage.SlotMapName || strings.HasPrefix(name, storage.FilledPrefix) || p.Serves(p.group, slots.Of(name))
}

func (t *table) Stay(name string) uint16 { return t.place.Load().Stay(slots.Of(name)) }

func (t *table) MapLease() lease.Number { return t.place.Load().head.Lease }

func (t *table) Full() bool {
	_, room := t.disk.Room()
	return !room
}
