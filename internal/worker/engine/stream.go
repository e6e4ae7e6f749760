package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/base/txn"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// How long a held stream may be silent.
const (
	transactionIdle = 60 * time.Second // in any transaction
	streamIdle      = 5 * time.Minute

	// A deferred transaction that has only read keeps the turn, in case it writes next. While others
	// wait, it loses the turn after this much silence, or this long in all, and reads on without it.
	reservedIdle  = 250 * time.Millisecond
	reservedTotal = time.Second
)

const (
	maxStreams     = 256 // for each tenant
	maxRepeats     = 8   // more, held only in case their last request is sent again
	maxReplayBytes = 1 << 20
)

// turnState is a stream's claim to the write turn.
type turnState uint8

const (
	noTurn   turnState = iota
	reserved           // it has the turn, but hasn't written
	writing
)

// holdings is what a stream occupies at the writer.
type holdings struct {
	conn     *sqlite.Conn
	snapshot *pages.Snapshot // what conn reads, unless that is the pages' Writer
	turn     turnState
	turnAt   time.Duration // when it got the turn
	kept     *admit.Claim  // its part of the memory for held streams
	memory   int64         // its part of Database.memory

	state   txn.State
	tx      transaction
	defines bool // it may have changed the schema or its statistics
	dump    dumpStage
	early   map[string]bool // that dump's definitions: see [sqlite.Conn.JudgeLater]
}

// settleSchema has the tenant forget what depends on its schema, once a change of that is committed or rolled back.
func (h *holdings) settleSchema(d *Database) {
	if h.defines && (h.conn == nil || !h.conn.Writing()) {
		h.defines = false
		if h.turn == writing {
			d.rowIDs.forgetIfStale()
		}
		d.schema.Store(nil)
	}
}

func (h *holdings) leaveTurn(d *Database) {
	if h.turn == writing {
		h.settleSchema(d)
	}
	if h.turn != noTurn {
		h.turn = noTurn
		d.turn.Leave()
	}
}

func (h *holdings) dropSnapshot() {
	if h.snapshot != nil {
		h.snapshot.Release()
		h.snapshot = nil
	}
}

// dropConn rolls back the open transaction, if there is one. The connection must be detached.
func (h *holdings) dropConn(d *Database) {
	if h.conn != nil {
		d.engine.pool.Put(h.conn)
		h.forgetConn(d)
	}
}

func (h *holdings) forgetConn(d *Database) {
	h.conn = nil
	if h.memory != 0 {
		d.memory.Add(-h.memory)
		h.memory = 0
	}
}

func (h *holdings) release(d *Database) {
	h.dropConn(d) // in the turn, since it may roll back the pages' Writer
	h.tx.end(d)
	h.dropSnapshot()
	h.leaveTurn(d)
	h.kept.Release()
}

// A stream is one that the writer holds between requests.
type stream struct {
	id            uint64
	opener        []byte // the key of the request that opened it, if that can write
	readOnlyToken bool
	timer         *time.Timer
	status                    // guarded by the Database's mutex too
	cancelled     atomic.Bool // an operator has ended its transaction, which is yet to be rolled back
	surplus       atomic.Bool // it is one repeat too many

	sending atomic.Bool // its request is a cursor that has begun to leave, and so commits nothing

	mu latch // held by the request that runs on it, which has the holdings meanwhile
	holdings
	session sqlite.Session
	stored  storedSQL
	seq     uint64
	last    exchange
	gone    bool
}

// A latch is a mutex for which one can give up waiting. It has room for one.
type latch chan struct{}

func (l latch) Lock()   { l <- struct{}{} }
func (l latch) Unlock() { <-l }

func (l latch) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// A status is how a stream's last request left it.
type status struct {
	lastAt        time.Duration
	inTransaction bool
	writing       bool // it has the turn for that
	repeatOnly    bool // see [run.owesRepeat]
	committing    bool // the present request has come to a COMMIT, so it is too late to cancel
}

// An exchange is a stream's last request and its answer, kept in case it is sent again.
type exchange struct {
	request digest // of the body
	answer  []byte // nil if it was too large, or is shelved
	shelved *shelved
	shown   lease.TXID // the last commit that the answer shows
}

// streamsInUse counts those that are held for more than a resend. The caller holds d.mu.
func (d *Database) streamsInUse() (n int) {
	for _, s := range d.streams {
		if !s.repeatOnly {
			n++
		}
	}
	return n
}

// roomForStream says why the tenant can't have another stream, if it can't. The caller holds d.mu.
func (d *Database) roomForStream() error {
	switch {
	case d.closed.Load():
		return ErrClosed
	case len(d.streams) >= maxStreams && d.streamsInUse() >= maxStreams:
		return fmt.Errorf("%w: it has reached the limit of %d open transactions", ErrOverloaded, maxStreams)
	}
	return nil
}

// newStream returns a stream that is held and locked.
func (d *Database) newStream(req *Request, opener []byte) (*stream, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.roomForStream(); err != nil {
		return nil, err
	}
	s := &stream{id: d.newStreamID(), opener: bytes.Clone(opener), readOnlyToken: req.ReadOnly, mu: make(latch, 1)}
	s.mu.Lock()
	s.timer = time.AfterFunc(streamIdle, func() { d.check(s) })
	if d.streams == nil {
		d.streams = map[uint64]*stream{}
	}
	d.streams[s.id] = s
	d.engine.streams.Add(1)
	return s, nil
}

var errCursorUnread = fmt.Errorf("%w: the request waited too long for its stream, whose cursor is still being read; "+
	"read or close a cursor before the stream's next request", ErrOverloaded)

// lockStream returns the held stream with the given id, locked, or nil. It outwaits any request but a cursor, whose end
// is up to its client. To refuse one would tell of a rollback, while the request before it may yet commit.
func (r *run) lockStream(id uint64) (*stream, error) {
	s := r.db.heldStream(id)
	if s == nil {
		return nil, nil
	}
	if err := s.lockBy(r.ctx, r.deadline()); err != nil {
		return nil, err
	}
	if s.gone {
		s.mu.Unlock()
		return nil, nil
	}
	return s, nil
}

func (s *stream) lockBy(ctx context.Context, deadline time.Time) error {
	if s.mu.TryLock() {
		return nil
	}
	loop.Block()
	for wait := time.Until(deadline); ; wait = time.Second {
		select {
		case s.mu <- struct{}{}:
			return nil
		case <-time.After(wait):
		}
		if s.sending.Load() {
			return cmp.Or(ctx.Err(), errCursorUnread)
		}
	}
}

// openedBy returns the id of the held stream that a request with this key opened, or 0.
func (d *Database) openedBy(key []byte) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, s := range d.streams {
		if len(key) > 0 && bytes.Equal(s.opener, key) {
			return id
		}
	}
	return 0
}

// endStream releases a locked stream for good.
func (d *Database) endStream(s *stream) {
	s.release(d)
	d.engine.forgetLast(s)
	s.gone = true
	s.timer.Stop()
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.streams, s.id)
	if len(d.streams) == 0 {
		d.streams = nil
	}
	d.engine.streams.Add(-1)
}

func (d *Database) expire(s *stream, why cause) {
	d.engine.metrics.expired.Inc()
	d.engine.causes.add(s, why)
	d.endStream(s)
}

func (d *Database) inTransaction() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.streams {
		if s.inTransaction {
			return true
		}
	}
	return d.beginnings.open > 0
}

// checkStreams has every stream checked as soon as it is between requests.
func (d *Database) checkStreams() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.streams {
		go d.check(s)
	}
}

func (d *Database) check(s *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gone {
		d.police(s)
	}
	if d.engine.crowds(s) {
		d.engine.shelve(s)
	}
}

// police applies the idle rules to a locked stream, and sets the time to apply them again.
func (d *Database) police(s *stream) {
	now := d.engine.now()
	idle, limit := now-s.lastAt, streamIdle
	if s.inTransaction {
		limit = transactionIdle
	}
	blocks := s.turn != noTurn && d.turn.Contended()
	evicted := s.turn != noTurn && d.evicting.Load()
	if s.turn == reserved && (evicted || blocks && (idle >= reservedIdle || now-s.turnAt >= reservedTotal)) {
		s.leaveTurn(d)
	}
	forsaken := s.turn == writing && blocks && idle >= d.abandoned.limit(now)
	if forsaken {
		d.abandoned.add(now)
		d.turn.Sort(behindAbandoned(d.abandoned.count > 1))
	} else if s.turn != noTurn && !blocks {
		d.abandoned = abandoned{} // nobody is left who waited for those
	}
	switch cancelled := s.cancelled.Swap(false); {
	case d.closed.Load(), s.turn == writing && evicted:
		d.expire(s, byHandover)
	case idle >= streamIdle:
		d.expire(s, byIdleness)
	case s.surplus.Swap(false) && s.repeatOnly:
		d.expire(s, unknownCause) // its baton has the cause
	case idle >= limit:
		d.engine.metrics.expired.Inc()
		d.forfeit(s, bySilence)
	case forsaken:
		d.engine.metrics.expired.Inc()
		d.forfeit(s, byBlocking)
	case cancelled && s.inTransaction:
		d.forfeit(s, byOperator)
	case s.turn == noTurn:
		s.timer.Reset(limit - idle)
	default:
		s.timer.Reset(reservedIdle / 5)
	}
}
