package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

const (
	moveEvery = 500 * time.Millisecond
	// Slots are sealed together, and their tenants can't open, sleep or checkpoint meanwhile. So a batch has
	// as many as take about half a second: a head takes as long to bring as headCost files take to list.
	slotsAtOnce  = 128
	batchCost    = 25_000
	headCost     = 12
	sizeEvery    = time.Minute
	adoptsAtOnce = 512
	// After so long under a seal, every store of the group works on the batch, whatever holds up the first.
	sealPatience = 2 * time.Second
	// movePatience is how long the store that leads may get nowhere before the next joins in.
	movePatience = 30 * time.Second
)

// A mover brings a group its share of the slots (M1 to M3). Each step may be repeated, by any
// store of the group and by several at once, so the choice of who moves only saves work.
type mover struct {
	node      *node
	client    *Client
	transfers transfers
	droppedAt time.Time // see [mover.dropStrays]
	batch     int       // how many slots to seal together
	sizedAt   time.Time
	rival     rivalry

	failing    atomic.Bool            // the latest step
	ahead      atomic.Bool            // its own group is, as in errAhead
	traded     atomic.Bool            // if so, as in [slots.Map.TradedWithFirst]
	cramped    atomic.Pointer[noRoom] // why the latest step began no batch, if that was for want of room
	age        olddisk.Age
	advancedAt atomic.Pointer[time.Time]
}

func newMover(n *node) *mover {
	m := &mover{node: n, client: newClient(n.calls, n.First), transfers: newTransfers(2 * storage.MaxFile)}
	if slices.Equal(n.Group, n.First) {
		m.age.Clear()
	}
	m.advance()
	return m
}

func (m *mover) advance() {
	now := time.Now()
	m.advancedAt.Store(&now)
}

func (m *mover) getsOn() bool {
	return !m.failing.Load() && time.Since(*m.advancedAt.Load()) < movePatience
}

func (m *mover) run() {
	rest := func() time.Duration {
		if m.cramped.Load() != nil { // each step lists a batch
			return dropEvery
		}
		if !m.age.Judged() && !m.failing.Load() {
			return followEvery
		}
		return moveEvery
	}
	for ctx := m.node.ctx; ctxtime.Sleep(ctx, rest()); {
		for more := true; more && m.node.able(); {
			var err error
			if more, err = m.step(ctx); err != nil && ctx.Err() == nil {
				m.node.Logger.Warn("moving slots; will try again", "error", err)
			}
			cramped, _ := errors.AsType[*noRoom](err)
			m.cramped.Store(cramped)
			m.failing.Store(err != nil)
			m.advance()
		}
	}
}

// leads says whether this store should do the work: no earlier one does, or a seal has lasted too long.
func (m *mover) leads() bool {
	another := slices.ContainsFunc(m.node.links, func(l *link) bool {
		r := l.report()
		return r != nil && r.Leads && l.name < m.node.Peers.Name()
	})
	return m.node.fit() && (!another || m.node.heads.table.place.Load().sealedFor() > sealPatience)
}

// step brings the group's copy of the map up to date. Then, on the store that leads, it moves one
// batch of slots, or finishes a move that was cut short.
func (m *mover) step(ctx context.Context) (more bool, err error) {
	own := m.node.heads.table.place.Load() // first, so that the map must cover it
	if slices.Equal(m.node.Group, m.node.First) && len(own.Owed(0))+len(own.Arriving(0)) == 0 {
		return false, nil
	}
	now, err := m.client.readMapAt(ctx, m.node.First)
	if err != nil {
		return false, err
	}
	to := now.Group(m.node.Group[0])
	if to < 0 {
		m.node.emptied.Store(false) // the first group may have gone back to before it was added
		m.age.Clear()
		return false, nil
	}
	if to > 0 {
		if current, err := m.keepCopy(ctx, own, now, to); !current {
			return false, err
		}
	}
	m.dropStrays(ctx, now.Map, to)
	batch := now.Arriving(to)
	sealed := len(batch) > 0
	if !sealed {
		batch = now.Owed(to)
	}
	if len(batch) == 0 || !m.leads() {
		return false, nil
	}
	from := now.Owner[batch[0]]
	batch = slices.DeleteFunc(batch, func(slot int) bool { return now.Owner[slot] != from })
	files := &copier{mover: m, source: now.Groups[from], batch: batch[:min(len(batch), slotsAtOnce)]}
	if files.under, err = m.settledLease(ctx, now); err == nil && !sealed {
		err = m.trim(ctx, files)
	}
	if err == nil {
		err = m.move(ctx, now.Map, files, int(from), to)
	}
	if errors.Is(err, errRepublished) || errors.Is(err, errReweighed) { // no failure of this store's, for which another should take over
		return false, nil
	}
	return err == nil, err
}

// keepCopy holds a later group's copy of the map to the first group's, and says whether it is now up to date.
func (m *mover) keepCopy(ctx context.Context, own *place, now *knownMap, to int) (current bool, _ error) {
	joined, err := m.joinFirstGroup(ctx, len(now.Owned(to)))
	if !joined {
		return false, err
	}
	if err := m.judgeAge(ctx, now, to); err != nil {
		return false, err
	}
	m.traded.Store(own.TradedWithFirst(now.Map))
	if m.ahead.Store(!now.Covers(own.Map)); m.ahead.Load() {
		return false, errors.Join(errAhead, m.finishAlone(ctx, now, to), m.reopen(ctx, now.Map, to))
	}
	if !own.Covers(now.Map) { // not by version, or each group's settling would make work for all the others
		err = m.updateCopy(ctx, now)
	}
	return err == nil, err
}

// settledLease returns the lease of a map that every store of the group which has it, or a later one, will keep this map's moves by (M7).
func (m *mover) settledLease(ctx context.Context, now *knownMap) (lease.Number, error) {
	switch own := m.node.currentPlace(); {
	case !now.Weighted():
		return 0, nil
	case own.group == 0:
		err := m.settle(ctx, now.head)
		return now.head.Lease, cmp.Or(err, m.node.hasMap(now.head.Lease))
	case !own.Covers(now.Map):
		return 0, fmt.Errorf("%w: it has yet to hear of the map", errUnavailable)
	default:
		return own.head.Lease, nil
	}
}

// trim shortens a batch to what can be sealed together. Slots are about alike, so it goes by the first.
func (m *mover) trim(ctx context.Context, c *copier) error {
	if time.Since(m.sizedAt) >= sizeEvery {
		cost, slot := 1, c.batch[:1]
		err := errors.Join(
			m.client.eachState(ctx, c.source, query{table: disk.Heads, limit: pageRows, slots: slot}, func(listed) bool { cost += headCost; return true }),
			m.client.eachFile(ctx, c.source, prefixQuery(disk.Files, disk.SlotPrefix(slot[0]), slot), func(string, disk.FileInfo) { cost++ }))
		if err != nil {
			return err
		}
		m.batch, m.sizedAt = max(batchCost/cost, 1), time.Now()
	}
	c.batch = c.batch[:min(len(c.batch), m.batch)]
	return nil
}

// settle settles a head of the map that was only read (S3). If that has been claimed since, it fails. Whoever did may never publish,
// so after their turn it publishes the map anew, at the first group and at any others that it is given.
func (m *mover) settle(ctx context.Context, head lease.Head, groups ...[]string) error {
	_, err := m.client.stores.race(ctx, m.node.First, headRequest(boundPublish(storage.SlotMapName, head, newClaimantID())))
	if errors.Is(err, storage.ErrStale) && !m.rival.outwaited(head, time.Now()) {
		return errRepublished
	}
	for _, group := range groups {
		if err == nil {
			err = m.announce(ctx, head, group)
		}
	}
	if errors.Is(err, storage.ErrStale) {
		_, failure := m.changeMap(ctx, func(same *slots.Map) (*slots.Map, error) { return same, nil }, groups...)
		return cmp.Or(failure, errRepublished)
	}
	return err
}

var (
	errRepublished = errors.New("the map is being published anew")
	errReweighed   = errors.New("the weights have changed")
)

// updateCopy gives a later group the first group's map.
func (m *mover) updateCopy(ctx context.Context, now *knownMap) error {
	if err := m.settle(ctx, now.head, m.node.Group); !errors.Is(err, errRepublished) {
		return err
	}
	return nil
}

// changeMap settles a change at the first group, and then at each of some others. It replaces no copy that is ahead.
func (m *mover) changeMap(ctx context.Context, change func(*slots.Map) (*slots.Map, error), groups ...[]string) (lease.Head, error) {
	groups = slices.DeleteFunc(groups, func(group []string) bool { return slices.Equal(group, m.node.First) })
	head, err := m.client.updateMap(ctx, func(old *slots.Map) (*slots.Map, error) {
		for _, group := range groups {
			if err := m.checkCopy(ctx, old, group); err != nil {
				return nil, err
			}
		}
		return change(old)
	})
	for _, group := range groups {
		if err == nil {
			err = m.announce(ctx, head, group)
		}
	}
	return head, err
}

func (m *mover) move(ctx context.Context, now *slots.Map, files *copier, from, to int) error {
	source, batch := files.source, files.batch
	if now.Serves(from, batch[0]) { // not sealed yet
		if err := m.checkBetween(ctx, now, batch, from, to); err != nil {
			return err
		}
		if err := files.checkRoom(ctx); err != nil {
			return err
		}
		if err := files.run(ctx, false); err != nil {
			return err
		}
	}
	began := time.Now()
	var sealed *slots.Map
	head, err := m.changeMap(ctx, func(old *slots.Map) (_ *slots.Map, err error) { // M1
		if len(old.Changes) != len(now.Changes) { // M8: the group may have forgotten the copies
			return nil, errReweighed
		}
		sealed, err = old.Seal(batch, from, to)
		return sealed, err
	}, source, m.node.Group)
	if err != nil {
		return err
	}
	if err := m.fill(ctx, files, sealed, head.Lease); err != nil {
		return err
	}
	open := func(old *slots.Map) (*slots.Map, error) { return old.Open(old.SealedAs(sealed, batch), to), nil } // M8
	if _, err := m.changeMap(ctx, open, source, m.node.Group); err != nil {                                    // M3
		return err
	}
	m.node.metrics.sealed.Observe(time.Since(began).Seconds())
	m.node.metrics.slotsMoved.Add(float64(len(batch)))
	m.node.Logger.Info("moved slots", "slots", len(batch), "from_group", from, "sealed_for", time.Since(began))
	return nil
}

// fill is M2, under a map that has the seal, and that the source has settled under that lease.
func (m *mover) fill(ctx context.Context, files *copier, sealed *slots.Map, at lease.Number) error {
	if sealed.Weighted() {
		files.sealedAt = at
	}
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.Go(func() error { return files.run(copyCtx, true) })
	copies.Go(func() error { return files.copyHeads(copyCtx) })
	if err := copies.Wait(); err != nil {
		return err
	}
	return m.noteFilled(ctx, sealed, files.batch)
}

// announce settles a head of the map at a later group.
func (m *mover) announce(ctx context.Context, head lease.Head, group []string) error {
	_, err := m.client.stores.race(ctx, group, headRequest(quorum.PublishOf(storage.SlotMapName, head)))
	return err
}

func (c *copier) copyHeads(ctx context.Context) error {
	adopts, ctx := errgroup.WithContext(ctx)
	adopts.SetLimit(adoptsAtOnce)
	q := query{table: disk.Heads, limit: pageRows, slots: c.batch, sealed: true, under: c.sealedAt}
	err := c.client.eachState(ctx, c.source, q, func(l listed) bool {
		adopts.Go(func() error {
			if c.under != 0 { // this store may still have it from the slot's last stay, and a peer not
				c.node.disk.Relog(disk.Heads, l.name)
			}
			_, err := c.node.heads.call(ctx, quorum.Request{Op: quorum.Adopt, Name: l.name, State: l.State, Under: c.under})
			return err
		})
		return true
	})
	return errors.Join(adopts.Wait(), err)
}
