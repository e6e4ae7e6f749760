package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/replication"
)

// This file has the two uses of a copy: a borrowed transaction, and a takeover.

const (
	// shortBacklog is how many records are applied without leaving the loop.
	shortBacklog = 2 * batchRecords
	// recallWait is how long a takeover waits for a copy that is in use.
	recallWait = 200 * time.Millisecond
)

var (
	// ErrNoCopy means that this worker has no pages of the tenant.
	ErrNoCopy = errors.New("the standby has no copy of the tenant")
	// ErrDiverged means that it has other pages than those that were asked for.
	ErrDiverged = errors.New("the standby's copy isn't at that version, and can't get there")
)

// A Version names a tenant's pages. A txid alone doesn't, since a takeover may give it to another record (N2).
type Version struct {
	Tenant lease.TenantID
	Pos    lease.Pos
	Sum    uint64 // of all pages
}

// Want notes that a caller in this zone begins a transaction, and whether the tenant's queue for the write turn is long.
// It says whether [Copies.Hold] is worth trying. It never blocks.
func (s *Copies) Want(name string, contended bool) (ready bool) {
	e := s.lookup(name)
	if e == nil {
		return false
	}
	now := int64(s.now())
	if e.wanted.Store(now); contended {
		e.contended.Store(now)
	}
	c := e.copy.Load()
	return c != nil && c.state.DB.AtHand()
}

// Demand notes that the tenant would be slow to take over with no copy.
func (s *Copies) Demand(name string) {
	if e := s.lookup(name); e != nil {
		e.demanding.Store(int64(s.now()))
	}
}

// Prepare has a copy take the records that it lacks, and those that come until done is called. A [Copies.Hold] that follows then has little to do.
// It never blocks.
func (s *Copies) Prepare(name string) (done func()) {
	e := s.lookup(name)
	if e == nil {
		return func() {}
	}
	e.expected.Add(1)
	loop.Go(preparation{s, e})
	return func() { e.expected.Add(-1) }
}

// A preparation catches a copy up, and comes again with the next record. If the copy is in use, the release of its hold starts another.
type preparation struct {
	*Copies
	entry *entry
}

// Run implements [loop.Job].
func (p preparation) Run() {
	e := p.entry
	if e.expected.Load() == 0 {
		return
	}
	if c, end := p.catchUp(e); c != nil && !e.listens.Swap(true) {
		p.cfg.Log.OnRecord(c.name, end, func() {
			e.listens.Store(false)
			loop.Go(p)
		})
	}
}

// catchUp applies the records that a copy lacks, and returns it with its position. It returns nil if there is none that is free and sound.
func (s *Copies) catchUp(e *entry) (*tenantCopy, lease.Pos) {
	c := e.copy.Load()
	if c == nil || !c.tryEnter() {
		return nil, lease.Pos{}
	}
	defer c.leave()
	tail, err := s.cfg.Log.Tail(c.name, c.pos, replication.AllOfIt)
	if err == nil {
		err = c.applyOnLoop(c.ctx, tail)
	}
	if s.examine(e, c, err); err != nil {
		return nil, lease.Pos{}
	}
	return c, c.pos
}

func (c *tenantCopy) applyOnLoop(ctx context.Context, tail replication.Tail) error {
	if tail.End == c.pos {
		return nil
	}
	if tail.End.TXID > c.pos.TXID+shortBacklog {
		loop.Block()
	}
	return c.apply(pages.WithWait(ctx, func(bool) { loop.Block() }), tail)
}

// A Hold is the only use of a copy, whose pages stand still meanwhile. Its owner may draft changes, but must apply none.
type Hold struct {
	Pages *pages.DB
	SQL   *engine.Database

	copies *Copies
	entry  *entry
	copy   *tenantCopy
}

// Hold returns the tenant's copy with exactly the pages of a version. Until ctx ends, it waits for records that are
// on their way, and for an earlier hold's release.
func (s *Copies) Hold(ctx context.Context, name string, v Version) (*Hold, error) {
	e, c := s.copyOf(name)
	if c == nil {
		return nil, ErrNoCopy
	}
	if err := c.enter(ctx); err != nil {
		return nil, err
	}
	if err := c.reach(ctx, v); err != nil {
		s.examine(e, c, err)
		c.leave()
		return nil, err
	}
	return &Hold{Pages: c.state.DB, SQL: c.sql, copies: s, entry: e, copy: c}, nil
}

// reach brings the pages to a version. The copy may have gone beyond it, by records that change no page.
func (c *tenantCopy) reach(ctx context.Context, v Version) error {
	if fault.Off(fault.N2) {
		return nil
	}
	if v.Tenant != c.state.Head().Tenant {
		return c.fail(ErrDiverged)
	}
	if v.Pos.TXID < c.pos.TXID {
		since, err := c.Log.Tail(c.name, v.Pos, c.pos.TXID)
		if err != nil || since.End != c.pos {
			return c.fail(ErrDiverged)
		}
	} else if v.Pos != c.pos {
		tail, err := c.Log.AwaitTail(ctx, c.name, c.pos, v.Pos.TXID)
		switch {
		case errors.Is(err, replication.ErrOtherLog):
			return c.fail(ErrDiverged)
		case err != nil:
			return err
		case tail.End != v.Pos:
			return ErrDiverged
		}
		if err := c.applyOnLoop(ctx, tail); err != nil {
			return err
		}
	}
	switch sum, changed := c.state.DB.Version(); {
	case changed > v.Pos.TXID:
		return ErrDiverged
	case sum != v.Sum:
		return c.fail(fmt.Errorf("%w: %w: its checksum is %016x, and the writer's %016x", ErrDiverged, pages.ErrCorrupt, sum, v.Sum))
	}
	return nil
}

// Recalled is closed when the hold should be released at once: a takeover wants the copy, or it has been dropped.
func (h *Hold) Recalled() <-chan struct{} { return h.copy.recalled }

// Release drops whatever was drafted, and ends the hold. No snapshot of the pages may be left.
func (h *Hold) Release() {
	h.Pages.Writer().Discard()
	if err := h.Pages.Err(); err != nil {
		h.copies.examine(h.entry, h.copy, h.copy.fail(err))
	}
	h.copy.report()
	if h.copy.leave(); h.entry.expected.Load() > 0 {
		loop.Go(preparation{h.copies, h.entry})
	}
}

// Drop is Release for a hold that couldn't read a page. The copy is built afresh, from the latest head.
func (h *Hold) Drop() {
	h.copies.examine(h.entry, h.copy, h.copy.fail(pages.ErrUnavailable))
	h.Release()
}

// A Tenure is the log of a lease that this worker has taken.
type Tenure interface {
	Last() lease.TXID
	Holds(lease.Pos) bool
}

// Adopt returns what [replay.Open] would make of a new tenure's source, if the tenant's copy can be made into that. The
// database is the copy's, closed. Either way the copy is gone.
func (s *Copies) Adopt(ctx context.Context, source replay.Source, tenure Tenure) (_ *replay.State, _ *engine.Database, adopted bool) {
	e, c := s.copyOf(source.Name)
	if c == nil || !e.copy.CompareAndSwap(c, nil) {
		return nil, nil, false
	}
	c.recall()
	if !c.seize(ctx) {
		go c.discard()
		return nil, nil, false
	}
	if err := c.promote(ctx, source, tenure); err != nil {
		s.dropped(c, err)
		c.close()
		return nil, nil, false
	}
	c.cancel()
	c.sql.Close()
	return c.state, c.sql, true
}

// seize takes the turn of a copy that has been recalled.
func (c *tenantCopy) seize(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, recallWait)
	defer cancel()
	select {
	case c.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *tenantCopy) promote(ctx context.Context, source replay.Source, tenure Tenure) error {
	if c.broken || c.state.Head().Tenant != source.Head.Tenant {
		return ErrDiverged
	}
	if err := c.advance(ctx, source.Head.TXID); err != nil {
		return err
	}
	if !tenure.Holds(c.pos) { // N2
		return ErrDiverged
	}
	if err := c.state.Promote(ctx, source, tenure.Last()); err != nil {
		return err
	}
	return c.followSchema(ctx)
}

// discard closes a copy that nobody can find any more, once it is out of use.
func (c *tenantCopy) discard() {
	c.recall()
	c.cancel()
	c.turn <- struct{}{}
	c.close()
}
