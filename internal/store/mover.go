package store

import (
	"context"
	"errors"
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
	moveEvery    = 500 * time.Millisecond
	slotsAtOnce  = 128 // sealed together, so their tenants can't open, sleep or checkpoint
	adoptsAtOnce = 512
	// After so long under a seal, every store of the new group works on the batch, whatever holds up the first.
	sealPatience = 2 * time.Second
	// movePatience is how long the store that leads may get nowhere before the next joins in.
	movePatience = 30 * time.Second
)

// A mover brings a new group its share of the slots (M1 to M3). Each step may be repeated, by any
// store of the group and by several at once, so the choice of who moves only saves work.
type mover struct {
	node      *node
	client    *Client
	transfers transfers
	droppedAt time.Time // see [mover.dropStrays]

	failing    atomic.Bool // the latest step
	ahead      atomic.Bool // its own group is, as in errAhead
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
	joined, err := m.joinFirstGroup(ctx, len(now.Owned(to)))
	if !joined {
		return false, err
	}
	if err := m.judgeAge(ctx, now, to); err != nil {
		return false, err
	}
	if m.ahead.Store(!now.Covers(own.Map)); m.ahead.Load() {
		return false, errors.Join(errAhead, m.finishAlone(ctx, now.Map, to), m.reopen(ctx, now.Map, to))
	}
	if !own.Covers(now.Map) { // not by version, or each group's settling would make work for all the others
		if err := m.updateCopy(ctx, now); err != nil {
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
	err = m.move(ctx, now.Map, batch[:min(len(batch), slotsAtOnce)], int(from), to)
	return err == nil, err
}

// updateCopy gives this group a map that was only read, and so must first be settled (S3).
func (m *mover) updateCopy(ctx context.Context, now *knownMap) error {
	_, err := m.client.stores.race(ctx, m.node.First, headRequest(boundPublish(storage.SlotMapName, now.head, newClaimantID())))
	if err == nil {
		err = m.announce(ctx, now.head, m.node.Group)
	}
	if errors.Is(err, storage.ErrStale) { // claimed since, perhaps by someone who will never publish
		return m.changeMap(ctx, func(same *slots.Map) (*slots.Map, error) { return same, nil }, m.node.Group)
	}
	return err
}

// changeMap settles a change at the first group, and then at each of some others. It replaces no copy that is ahead.
func (m *mover) changeMap(ctx context.Context, change func(*slots.Map) (*slots.Map, error), groups ...[]string) error {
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
	return err
}

func (m *mover) move(ctx context.Context, now *slots.Map, batch []int, from, to int) error {
	source := now.Groups[from]
	files := &copier{mover: m, source: source, batch: batch}
	if now.Serves(from, batch[0]) { // not sealed yet
		if err := m.checkBetween(ctx, now, batch, from, to); err != nil {
			return err
		}
		if err := files.run(ctx, false); err != nil {
			return err
		}
	}
	began := time.Now()
	seal := func(old *slots.Map) (*slots.Map, error) { return old.Seal(batch, from, to) }
	if err := m.changeMap(ctx, seal, source, m.node.Group); err != nil { // M1
		return err
	}
	if err := m.fill(ctx, files); err != nil {
		return err
	}
	open := func(old *slots.Map) (*slots.Map, error) { return old.Open(batch, to), nil }
	if err := m.changeMap(ctx, open, source, m.node.Group); err != nil { // M3
		return err
	}
	m.node.metrics.slotsMoved.Add(float64(len(batch)))
	m.node.Logger.Info("moved slots", "slots", len(batch), "from_group", from, "sealed_for", time.Since(began))
	return nil
}

// fill is M2.
func (m *mover) fill(ctx context.Context, files *copier) error {
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.Go(func() error { return files.run(copyCtx, true) })
	copies.Go(func() error { return m.copyHeads(copyCtx, files.source, files.batch) })
	if err := copies.Wait(); err != nil {
		return err
	}
	return m.noteFilled(ctx, files.batch)
}

// announce settles a head of the map at a later group.
func (m *mover) announce(ctx context.Context, head lease.Head, group []string) error {
	_, err := m.client.stores.race(ctx, group, headRequest(quorum.PublishOf(storage.SlotMapName, head)))
	return err
}

func (m *mover) copyHeads(ctx context.Context, source []string, batch []int) error {
	adopts, ctx := errgroup.WithContext(ctx)
	adopts.SetLimit(adoptsAtOnce)
	q := query{table: disk.Heads, limit: pageRows, slots: batch, sealed: true}
	err := m.client.eachState(ctx, source, q, func(l listed) bool {
		adopts.Go(func() error {
			_, err := m.node.heads.call(ctx, quorum.Request{Op: quorum.Adopt, Name: l.name, State: l.State})
			return err
		})
		return true
	})
	return errors.Join(adopts.Wait(), err)
}
