package standby

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/storage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/replication"
)

// copyHeap is about what a copy takes of the heap, beside its receipts and its table of pages.
const copyHeap = 8 << 10

// progress is how far a copy has come, and what it takes.
type progress struct {
	based, applied lease.TXID
	size           size
}

// A tenantCopy is what its head and its log make. Invariant, while it isn't broken: state is the checkpoint of
// state.Head, with exactly the records that lead from there to pos. Those may never commit.
type tenantCopy struct {
	*Config
	name string

	ctx      context.Context // of work on it
	cancel   context.CancelFunc
	recalled chan struct{}
	recall   func()
	progress atomic.Pointer[progress]

	// turn holds a value while someone uses the rest, and for good once the copy is closed or adopted.
	turn   chan struct{}
	state  *replay.State
	sql    *engine.Database
	header *sqlitefile.Header // with which sql last read the schema
	pos    lease.Pos
	tail   replication.Tail // what the state's log has
	broken bool
}

// errUnready means that the head in storage is of no use to this standby just now.
var errUnready = errors.New("the tenant's head isn't one that the standby's log follows")

// fetch returns the tenant's head, and has what is worth having of its checkpoint in the disk cache.
// The head needn't be settled, since it is used only where its checkpoint is a position in this worker's log.
func (cfg *Config) fetch(ctx context.Context, name string, hotPages []byte) (lease.Head, error) {
	state, err := cfg.Storage.Read(ctx, name, storage.Deferrable)
	if err != nil {
		return lease.Head{}, err
	}
	head := state.Head
	if _, err := cfg.Log.Tail(name, head.Checkpoint(), head.TXID); err != nil || !head.Exists() || head.Cold() {
		return head, errUnready
	}
	return head, cfg.Pages.Warm(ctx, name, head, hotPages)
}

// build returns a copy that has the log up to end, or as far as the checkpoint has it.
func (cfg *Config) build(ctx context.Context, name string, end lease.TXID) (*tenantCopy, error) {
	head, err := cfg.fetch(ctx, name, nil)
	if err != nil {
		return nil, err
	}
	c := &tenantCopy{Config: cfg, name: name, pos: head.Checkpoint(), recalled: make(chan struct{}), turn: make(chan struct{}, 1)}
	c.recall = sync.OnceFunc(func() { close(c.recalled) })
	cfg.Pages.Clock().AwaitVote(ctx)
	if c.state, err = replay.Open(ctx, cfg.Pages, replay.Source{
		Name: name, Head: head,
		Log: func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
			return c.tail.Records(after, upTo, fn)
		},
		Early: func(context.Context) (pages.CheckpointOptions, error) {
			return pages.CheckpointOptions{}, pages.ErrFull
		},
	}, head.TXID); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.sql = cfg.OpenSQL(name, head.Tenant, c.state.DB)
	if err = c.advance(ctx, end); err == nil {
		err = c.followSchema(ctx)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.report()
	return c, nil
}

// enter waits for the turn.
func (c *tenantCopy) enter(ctx context.Context) error {
	if c.tryEnter() {
		return nil
	}
	loop.Block()
	select {
	case c.turn <- struct{}{}:
		if c.stays() {
			return nil
		}
	case <-c.recalled:
	case <-ctx.Done():
		return ctx.Err()
	}
	return ErrNoCopy
}

func (c *tenantCopy) tryEnter() bool {
	select {
	case c.turn <- struct{}{}:
		return c.stays()
	default:
		return false
	}
}

// stays gives the turn up again if the copy is on its way out.
func (c *tenantCopy) stays() bool {
	select {
	case <-c.recalled:
	default:
		if !c.broken {
			return true
		}
	}
	c.leave()
	return false
}

func (c *tenantCopy) leave() { <-c.turn }

// The rest is called in the turn.

// advance applies the log up to a txid, if the copy is before that.
func (c *tenantCopy) advance(ctx context.Context, upTo lease.TXID) error {
	if upTo <= c.pos.TXID {
		return nil
	}
	tail, err := c.Log.Tail(c.name, c.pos, upTo)
	if err != nil {
		return c.failUnlessEarly(err)
	}
	return c.apply(ctx, tail)
}

// apply takes records that follow the copy's position.
func (c *tenantCopy) apply(ctx context.Context, tail replication.Tail) error {
	if tail.End == c.pos {
		return nil
	}
	c.tail = tail
	if err := c.state.Advance(ctx, tail.End.TXID); err != nil {
		return c.fail(err)
	}
	c.applied.Add(float64(tail.End.TXID - c.pos.TXID))
	c.pos, c.tail = tail.End, replication.Tail{}
	c.report()
	return c.followSchema(ctx)
}

// followSchema has the database read its schema, if that has changed. It would notice a new cookie by itself, but not a repair.
func (c *tenantCopy) followSchema(ctx context.Context) error {
	var header sqlitefile.Header
	_, err := c.state.DB.Writer().ReadAt(ctx, header[:], 0)
	if err != nil && err != io.EOF {
		return c.fail(err)
	}
	if c.header != nil && c.header.SameSchema(&header) {
		return nil
	}
	if err := c.sql.RereadSchema(ctx); err != nil {
		return c.fail(err)
	}
	c.header = new(header)
	return nil
}

// rebase has the copy build on a later head.
func (c *tenantCopy) rebase(ctx context.Context, head lease.Head) (err error) {
	if err := c.advance(ctx, head.TXID); err != nil {
		return err
	}
	if c.tail, err = c.Log.Tail(c.name, head.Checkpoint(), c.pos.TXID); err != nil {
		return c.failUnlessEarly(err)
	}
	if c.tail.End != c.pos {
		return c.fail(ErrDiverged)
	}
	if err := c.state.Rebase(ctx, head); err != nil {
		return c.fail(err)
	}
	c.tail = replication.Tail{}
	c.report()
	return nil
}

// failUnlessEarly spares a copy that is ahead of a new lease's replica, which may yet get the same records.
func (c *tenantCopy) failUnlessEarly(err error) error {
	if errors.Is(err, replication.ErrNotYet) {
		return err
	}
	return c.fail(err)
}

func (c *tenantCopy) fail(err error) error {
	c.broken = true
	return err
}

func (c *tenantCopy) report() {
	held, table := c.state.DB.Memory()
	unsaved, made := c.state.Book.Memory()
	c.progress.Store(&progress{c.state.Head().TXID, c.pos.TXID, size{held, copyHeap + table + int64(unsaved+made)}})
}

func (c *tenantCopy) close() {
	c.cancel()
	c.sql.Close()
	c.state.DB.Close()
}
