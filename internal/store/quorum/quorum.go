// Package quorum decides what one of a group's stores does with heads: rules S1 to S3 and V1 to V3 of
// docs/internals/protocol.md, as the model checks them. It has no goroutine, clock, socket or disk of its
// own, so the same inputs always give the same outputs.
package quorum

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// TickEvery is how often [Store.Tick] is due.
const TickEvery = 25 * time.Millisecond

// LongestCall is when a store gives up a call that it leads.
const LongestCall = giveUpTicks * TickEvery

// The head [storage.SlotMapName] says which names a group serves. S2 merges it along with every
// other name, so a store with an old disk never serves a name that has left its group.

// A Table holds one store's states. A Put shows at once, and is durable after the next fsync.
type Table interface {
	Get(name string) storage.State
	// Put replaces old, the state that Get would return, with next.
	Put(name string, old, next storage.State)
	// Scan yields the names after the given one, in order.
	Scan(after string) iter.Seq2[string, storage.State]
	// Serves says whether the group serves name, going by the head of storage.SlotMapName.
	Serves(name string) bool
	// Stay tells apart the spells that the name's slot spends with the group, going by the same head.
	Stay(name string) uint16
	// MapLease returns the lease of that head.
	MapLease() lease.Number
	// Full says that the disk has no room for a Put.
	Full() bool
}

// Config is what one start of a store needs.
type Config struct {
	Peers []string
	Start uint64 // random, and new at every start
	Table Table
	// Send may lose, repeat and reorder messages. It must not call the Store.
	Send func(to string, msg []byte)
	// Refused, if set, hears of each forwarded call that the fence stops.
	Refused func()
	// Published, if set, hears of each name for which this store has taken a head, even one that it had.
	Published func(name string)
}

// A Store is one start of one store. It is not safe for concurrent use.
type Store struct {
	cfg   Config
	now   uint64 // in ticks
	disk  syncer
	calls calls
	merge merger
	seats seats
	// claims remembers who made recent claims, in two generations, so that a claim which reaches a
	// store both from its client and from a peer doesn't refuse itself.
	claims [2]map[string]claimant
}

// New starts a store, which at once begins to merge from its peers.
func New(cfg Config) *Store {
	s := &Store{cfg: cfg, claims: [2]map[string]claimant{{}, {}}}
	s.disk.latest = map[string]uint64{}
	peers := len(cfg.Peers)
	s.calls = calls{running: map[uint64]*call{}, missed: make([]uint64, peers), starts: make([]uint64, peers), passed: make([]uint64, peers)}
	s.merge = merger{done: fault.Off(fault.S2), scans: make([]scan, peers), pagers: make([]pager, peers), names: map[string]*demand{}}
	s.seats = seats{granted: make([]bool, peers), taken: make([]uint64, peers)}
	for p := range cfg.Peers {
		s.startScan(p)
	}
	return s
}

// Receive takes a peer's message. It returns an error only if the message is not one.
func (s *Store) Receive(from string, msg []byte) error {
	p := slices.Index(s.cfg.Peers, from)
	m, err := decode(msg)
	if err != nil {
		return err
	}
	if p < 0 {
		return wire.ErrMalformed
	}
	if m.kind.isReply() && m.start != s.cfg.Start {
		return nil // S2: a reply counts only for the start that asked
	}
	switch m.kind {
	case forward:
		s.onForward(p, m)
	case forwardReply:
		s.onForwardReply(p, m)
	case askName:
		s.onAskName(p, m)
	case nameReply:
		s.onNameReply(p, m)
	case askPage:
		s.meet(p, m.start) // this is the first thing that any start sends
		s.onAskPage(p, m)
	case pageReply:
		s.onPageReply(p, m)
	case askSeat:
		s.onAskSeat(p, m)
	case seatReply:
		s.seats.granted[p] = true
	}
	return nil
}

// Tick lets TickEvery pass.
func (s *Store) Tick() {
	s.now++
	s.tickCalls()
	s.tickMerge()
	if s.awaitsSeat() && s.now%askNameTicks == 0 {
		s.askSeat()
	}
	if s.now%giveUpTicks == 0 {
		s.claims = [2]map[string]claimant{{}, s.claims[0]}
	}
}

// Idle says whether ticks have nothing to do until the next input.
func (s *Store) Idle() bool {
	merging := slices.ContainsFunc(s.merge.scans, func(sc scan) bool { return sc.running }) || s.merge.waiting > 0 || s.awaitsSeat()
	return !merging && s.calls.oldest == s.calls.next && len(s.claims[0])+len(s.claims[1]) == 0
}

// Unsynced says whether the table needs an fsync. Pass mark to [Store.Synced] after it.
func (s *Store) Unsynced() (mark uint64, needed bool) {
	return s.disk.written, s.disk.written > s.disk.synced
}

// Hurried says whether anything but unhurried calls waits for that fsync.
func (s *Store) Hurried() bool { return s.disk.hurried > s.disk.synced }

// Synced says that an fsync begun after [Store.Unsynced] returned mark has finished.
func (s *Store) Synced(mark uint64) { s.disk.reach(mark) }

// AfterSync runs run once all that the table has now is on disk. It must not call the Store.
func (s *Store) AfterSync(run func()) { s.disk.afterSync(run) }

// size is that of the group.
func (s *Store) size() int { return len(s.cfg.Peers) + 1 }

// A peerSet has a bit for each peer.
type peerSet uint8

func (set peerSet) with(p int) peerSet { return set | 1<<p }
func (set peerSet) has(p int) bool     { return set.with(p) == set }
func (set peerSet) size() int          { return bits.OnesCount8(uint8(set)) }

func (s *Store) send(p int, m message) { s.cfg.Send(s.cfg.Peers[p], m.encode()) }

// put replaces old with next. States only ever grow, so their numbers tell whether anything changed.
func (s *Store) put(name string, old, next storage.State) {
	if next.Promised != old.Promised || next.Head.Version != old.Head.Version {
		s.cfg.Table.Put(name, old, next)
		s.disk.written++
		s.disk.latest[name] = s.disk.written
	}
}

// A syncer holds work back until all that was written before it is on disk.
type syncer struct {
	written, synced uint64
	latest          map[string]uint64 // the mark of each name whose state isn't on disk
	hurried         uint64            // the last mark that is wanted at once
	waiting         []waiter          // in order of mark
}

type waiter struct {
	mark uint64
	run  func()
}

func (d *syncer) afterSync(run func()) {
	d.hurried = d.written
	d.afterAnySync(run)
}

func (d *syncer) afterAnySync(run func()) {
	if d.synced == d.written {
		run()
		return
	}
	d.waiting = append(d.waiting, waiter{d.written, run})
}

func (d *syncer) reach(mark uint64) {
	d.synced = max(d.synced, mark)
	maps.DeleteFunc(d.latest, func(_ string, at uint64) bool { return at <= d.synced })
	for len(d.waiting) > 0 && d.waiting[0].mark <= d.synced {
		run := d.waiting[0].run
		d.waiting[0], d.waiting = waiter{}, d.waiting[1:]
		run()
	}
}
