package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

const (
	pageRows     = 4096
	pageBytes    = 1 << 20
	pageExamined = 1 << 17
)

// A node is one start of a store.
type node struct {
	Config
	seating
	heard      chan struct{}   // the roster wants a review
	ctx        context.Context // ends when the node stops
	stop       context.CancelCauseFunc
	disk       *disk.Disk
	metrics    *metrics
	heads      *heads
	files      *files
	links      []*link
	mover      *mover
	rebuilding bool // it started with no index, since the last one was damaged
	caughtUp   atomic.Bool
	forgetting sync.Mutex  // held while a file is forgotten, from the look at the map on
	vacated    atomic.Bool // it has erased all that its group had
	joining    sync.Mutex  // held while the directory becomes part of a storage
	emptied    atomic.Bool // its group owns slots, and has only empty directories; void once it has joined a storage
}

func newNode(ctx context.Context, cfg Config, d *disk.Disk, m *metrics, rebuilding bool) (n *node, err error) {
	if own := d.Storage(); own != 0 && own != cfg.Cluster {
		return nil, fmt.Errorf("%s belongs to the cluster whose id ends in %v, and holds its data, but this store's id ends in %v: correct that id, or --dir", cfg.Dir, own, cfg.Cluster)
	}
	cfg.seated = new(atomic.Bool)
	n = &node{Config: cfg, disk: d, metrics: m, rebuilding: rebuilding, heard: make(chan struct{}, 1)}
	cfg.calls.bound.Store(uint64(d.Storage()))
	for i, name := range cfg.peers() {
		n.links = append(n.links, newLink(i, name, cfg.Peers.Health()))
	}
	n.recallStarts()
	n.mover = newMover(n)
	var holders []*link
	if cfg.holdsFiles() {
		holders = n.links[:voting.Holding-1]
	}
	n.files = newFiles(cfg, d, holders, m)
	if n.heads, err = newHeads(cfg, d, m); err != nil {
		return nil, err
	}
	m.catchingUp.Set(1)
	n.ctx, n.stop = context.WithCancelCause(ctx)
	return n, n.loadSeat()
}

// start begins the work that no call asks for.
func (n *node) start(work *sync.WaitGroup) {
	work.Go(func() { n.heads.tick(n.ctx) })
	work.Go(func() { n.heads.sync(n.ctx) })
	work.Go(func() { n.files.repair(n.ctx) })
	work.Go(n.keepLog)
	work.Go(n.keepLeases)
	work.Go(func() {
		if n.checkPacks() { // first, since both go through the packs, and only that keeps the store from counting
			work.Go(n.scrub)
			n.tidy()
		}
	})
	work.Go(n.probeDisk)
	work.Go(n.logTroubles)
	work.Go(n.keepRoster)
	for _, l := range n.links {
		work.Go(func() {
			l.watch(n.ctx, n.greet, untilSet(n.seated), func() {
				n.Peers.Health().SetTrouble(health.NoQuorum, !n.able())
				if r := l.report(); r != nil && r.Current {
					n.mover.age.Believe()
				}
				parallel.Signal(n.heard)
			})
		})
		work.Go(func() { n.follow(l) })
	}
	work.Go(n.mover.run)
}

func (n *node) serve(caller context.Context, from string, id storage.ID, q *request) ([]byte, error) {
	// The core would keep the call, and make it after its caller has gone, on storage that may have lost what it names.
	for (q.op == opHead || q.op == opDelete) && !n.seated.Load() {
		if !ctxtime.Sleep(caller, followEvery) || n.ctx.Err() != nil {
			return nil, fmt.Errorf("%w: it needs its peers", errUnavailable)
		}
	}
	if q.op != opStatus && q.op != opAcceptLoss {
		if err := cmp.Or(n.admit(from, id), n.refuseInDoubt(from, q), n.refuseAsVoter(from)); err != nil {
			return nil, err
		}
	}
	result, err := n.dispatch(caller, from, q)
	if failure := n.disk.Err(); failure != nil {
		return nil, failure
	}
	n.metrics.calls[q.op].Inc()
	switch {
	case errors.Is(err, storage.ErrStale):
		n.metrics.fenced.Inc()
	case errors.Is(err, disk.ErrRange) || errors.Is(err, disk.ErrDifferent):
		err = fmt.Errorf("%w: %w", errInvalid, err)
	case errors.Is(err, syscall.ENOSPC) && n.Level.Now() >= level.Fifth:
		err = storage.ErrFull
	}
	return result, err
}

// refuseAsVoter turns away a client that takes this store for one with files.
func (n *node) refuseAsVoter(from string) error {
	if n.holdsFiles() || n.isPeer(from) {
		return nil
	}
	return fmt.Errorf("%w: it only votes, so the list of stores must begin with %q", errUnavailable, n.Group)
}

// awaitDisk returns once every state that the store has shown is on its disk.
func (n *node) awaitDisk(caller context.Context) error {
	synced := make(chan struct{})
	n.heads.with(func(core *quorum.Store) { core.AfterSync(func() { close(synced) }) })
	select {
	case <-synced:
		return nil
	case <-caller.Done():
	case <-n.ctx.Done():
	}
	return fmt.Errorf("%w: it is waiting for its disk", errUnavailable)
}

func (n *node) dispatch(caller context.Context, from string, q *request) ([]byte, error) {
	switch q.op {
	case opHead:
		state, err := n.head(q)
		return state.Append(nil), err
	case opPut:
		return nil, n.fenced(q, func() error { return n.files.put(n.ctx, *q) })
	case opDelete:
		// A deletion spreads from one store, so two must allow it before this one makes it.
		if err := cmp.Or(n.show(q.mark), n.heads.admit(n.ctx, quorum.Read, q.name, q.lease)); err != nil {
			return nil, err
		}
		return nil, n.fenced(q, func() error { return n.files.delete(n.ctx, *q) })
	case opRead:
		return n.read(q)
	case opReadMany:
		return n.readMany(q)
	case opScan, opScanBehind:
		p, err := n.scan(caller, q.query, n.isPeer(from), q.op == opScanBehind)
		return p.encode(), err
	case opGather:
		if err := n.show(q.mark); err != nil {
			return nil, err
		}
		return n.gather(caller, q.query)
	case opCopy:
		return nil, n.second(q, func() error { return n.files.keep(q.key(), q.data, q.unhurried) })
	case opErase:
		return nil, n.second(q, func() error { n.files.erase(q.name, q.files); return nil })
	case opFetch:
		return n.fetch(q.key(), n.seated.Load())
	case opHandOver:
		return n.fetch(q.key(), n.hasAllFiles())
	case opSettled:
		settled, err := decodePage(q.data)
		n.heads.unindex(settled.rows)
		return nil, err
	case opSlots:
		return n.encodeSlots()
	case opAcceptLoss:
		return n.acceptLoss()
	default:
		return n.encodeReport(from, q.data)
	}
}

func (n *node) head(q *request) (storage.State, error) {
	if err := cmp.Or(n.refuseEarlierMap(q.head), n.show(q.mark)); err != nil {
		return storage.State{}, err
	}
	state, err := n.heads.call(n.ctx, q.head)
	if errors.Is(err, errUnavailable) && n.heads.table.Full() {
		err = fmt.Errorf("%w: its disk is full", err)
	}
	return state, err
}

// fenced changes files if this store lets the caller's lease. It looks again afterwards: if the slot
// was sealed meanwhile, its new group may have missed the change (M2).
func (n *node) fenced(q *request, change func() error) error {
	q.stay = n.currentPlace().Stay(slots.Of(q.name))
	if err := n.lets(q); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	if n.holdersDecide() {
		return n.lets(q)
	}
	return cmp.Or(n.heads.admit(n.ctx, quorum.Read, q.name, q.lease), n.stays(q))
}

// second makes and syncs a peer's change, and says whether this store confirms it. The change stays even if the
// lease is stale: the peer has made it, so a refusal would only leave it to a pass over all its files.
func (n *node) second(q *request, change func() error) error {
	if err := n.hasMap(q.under); err != nil {
		return err
	}
	before := n.stays(q) // or the store might forget the change, and then hear that the slot is back
	if err := change(); err != nil {
		return err
	}
	if err := n.files.sync(q); err != nil {
		return err
	}
	return cmp.Or(n.lets(q), before)
}

// currentPlace returns the store's map. From then on it forgets no file by an earlier one.
func (n *node) currentPlace() *place {
	n.forgetting.Lock()
	defer n.forgetting.Unlock()
	return n.heads.table.place.Load()
}

// hasMap is M7.
func (n *node) hasMap(under lease.Number) error {
	if under != 0 && n.currentPlace().head.Lease < under {
		return fmt.Errorf("%w: it has not heard of that move", errUnavailable)
	}
	return nil
}

// stays is M10.
func (n *node) stays(q *request) error {
	if !q.moving && n.currentPlace().Stay(slots.Of(q.name)) != q.stay {
		return errElsewhere
	}
	return nil
}

func (n *node) lets(q *request) error {
	if q.moving {
		return nil
	}
	return cmp.Or(n.heads.admit(n.ctx, quorum.Look, q.name, q.lease), n.stays(q))
}

// read serves a file whether or not the store has caught up, since files never change. What it
// lacks, the client gets from a peer, and the store then fetches ahead of its other work.
func (n *node) read(q *request) ([]byte, error) {
	caughtUp := n.hasAllFiles()
	data, err := n.disk.ReadFile(q.key(), q.offset, q.length)
	missing := errors.Is(err, storage.ErrNoFile)
	if missing && !n.heads.table.Serves(q.name) {
		return nil, errElsewhere
	}
	if missing || errors.Is(err, disk.ErrDamaged) {
		n.files.want(q.key(), err)
	}
	if missing && !caughtUp {
		return nil, fmt.Errorf("%w: it is catching up", errUnavailable)
	}
	if missing && !n.holdersDecide() {
		_, moved := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: q.name})
		err = cmp.Or(moved, err)
	}
	return data, err
}

// fetch serves another store. It says that a file is missing only if it may.
func (n *node) fetch(key string, mayDeny bool) ([]byte, error) {
	data, err := n.disk.ReadFile(key, 0, disk.Whole)
	if n.files.noteDamage(key, err); errors.Is(err, disk.ErrDamaged) { // K5
		n.disk.Relog(disk.Files, key)
		_ = n.disk.Sync() // a failure fails the call
	}
	if errors.Is(err, storage.ErrNoFile) && !mayDeny {
		return nil, fmt.Errorf("%w: it is catching up", errUnavailable)
	}
	return data, err
}

// scan returns a page. A peer that is catching up gets whatever the store has.
func (n *node) scan(caller context.Context, q query, forPeer, evenBehind bool) (page, error) {
	if q.table == disk.Log {
		return n.logPage(q, forPeer)
	}
	if err := n.hasMap(q.under); err != nil {
		return page{}, err
	}
	if forPeer && len(q.slots) == 0 && n.seated.Load() {
		p := n.page(q)
		if q.sealed {
			return p, n.disk.Sync()
		}
		return p, nil
	}
	switch {
	case !n.heads.merged.Load() || !n.able(): // a process that was replaced has no peers (S5)
		return page{}, fmt.Errorf("%w: it needs its peers", errUnavailable)
	case q.table == disk.Files && !evenBehind && !q.atHand && !n.hasAllFiles():
		return page{}, n.whyBehind()
	}
	began := n.heads.table.place.Load()
	if err := cmp.Or(n.holds(q, began), n.ownsFiles(q, began, forPeer)); err != nil {
		return page{}, err
	}
	var wanted [slots.Count]bool
	for _, slot := range q.slots {
		wanted[slot] = true
	}
	rows := n.disk.Scan(q.table, q.from)
	if q.table == disk.Heads && (q.sealed || len(q.slots) == 1) {
		rows = n.disk.HeadsIn(q.slots, q.from)
	}
	if q.within > 0 {
		if rows = n.disk.Changed(time.Now().Add(-q.within), q.from); rows == nil {
			return page{}, fmt.Errorf("%w: it doesn't remember which heads changed so long ago", errUnavailable)
		}
	}
	p := q.page(rows, func(key string) bool { return wanted[slots.Of(q.table.Name(key))] })
	if err := n.holds(q, began); err != nil || q.table != disk.Heads && q.table != disk.Leases { // slots that have left meanwhile may be half forgotten
		return p, err
	}
	return p, n.awaitDisk(caller) // a listing may take them for settled (S3)
}

func (n *node) holds(q query, since *place) error {
	place := n.heads.table.place.Load()
	if !place.sameStays(since, q.slots) {
		return errElsewhere
	}
	for _, slot := range q.slots {
		if int(place.Owner[slot]) != place.group {
			return errElsewhere
		}
		if q.sealed && place.Serves(place.group, slot) {
			return fmt.Errorf("%w: it has not heard of the seal", errUnavailable)
		}
	}
	if q.sealed && !place.durable.Load() { // P8: or this store could crash, be proved without the seal, and take a write that the mover has missed
		err := n.disk.Sync()
		place.durable.Store(err == nil)
		return err
	}
	return nil
}

func (n *node) page(q query) page {
	return q.page(n.disk.Scan(q.table, q.from), func(string) bool { return true })
}

func (q query) page(rows iter.Seq2[string, []byte], wanted func(key string) bool) (p page) {
	size, examined := 0, 0
	for key, value := range rows {
		if q.to != "" && key >= q.to {
			break
		}
		if len(p.rows) == min(q.limit, pageRows) || size >= pageBytes || examined == pageExamined {
			p.next = key
			break
		}
		examined++
		if wanted(key) {
			p.rows, size = append(p.rows, row{key, bytes.Clone(value)}), size+len(value)
		}
	}
	return p
}
