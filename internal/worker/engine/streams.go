package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/loan"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/baton"
)

const (
	maxStreams = 256 // for each tenant
	maxRepeats = 8   // more, held only in case their last request is sent again
)

// A streamTable owns a tenant's sessions between requests. Lock a stream before the table, and never after.
type streamTable struct {
	db       *Database
	idPrefix uint64 // see [ownIDBits]

	mu      sync.Mutex
	held    map[uint64]*stream
	resumed chan struct{} // not nil from pause until resume, which closes it
	beginnings

	lender loan.Lender
	lent   *lending
}

// beginnings are the first requests of transactions, which get their streams only when they end.
type beginnings struct {
	opening int // those that mean to leave a transaction open
	// keyed has those that may, by a hash of their key. A resend adds a channel, which the first send closes.
	keyed map[uint64]chan struct{}
}

// The ids of one table's streams share their first bits, so that it can nearly always tell those of another.
const ownIDBits = 52

// inUse counts the streams that are held for more than a resend. The caller holds t.mu.
func (t *streamTable) inUse() (n int) {
	for _, s := range t.held {
		if !s.repeatOnly {
			n++
		}
	}
	return n
}

// room says why the tenant can't have another stream, if it can't. The caller holds t.mu.
func (t *streamTable) room() error {
	switch {
	case t.db.closed.Load():
		return ErrClosed
	case len(t.held) >= maxStreams && t.inUse() >= maxStreams:
		return fmt.Errorf("%w: it has reached the limit of %d open transactions", ErrOverloaded, maxStreams)
	}
	return nil
}

// add returns a new stream, which is locked. It has the given id, unless that is 0.
func (t *streamTable) add(id uint64, by access, opener []byte) (*stream, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.room(); err != nil {
		return nil, err
	}
	id = cmp.Or(id, t.idPrefix>>ownIDBits<<ownIDBits|rand.Uint64N(1<<ownIDBits)|1)
	s := &stream{id: id, opener: bytes.Clone(opener), access: by, mu: make(latch, 1)}
	s.mu.Lock()
	s.timer = time.AfterFunc(streamIdle, func() { t.check(s) })
	if t.held == nil {
		t.held = map[uint64]*stream{}
	}
	t.held[s.id] = s
	t.db.engine.streams.Add(1)
	return s, nil
}

func (t *streamTable) find(id uint64) *stream {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held[id]
}

// lock returns the stream with the given id, locked, or nil. It outwaits any request but a cursor, whose end
// is up to its client. To refuse one would tell of a rollback, while the request before it may yet commit.
func (t *streamTable) lock(c *scope, id uint64) (*stream, error) {
	s := t.find(id)
	if s == nil {
		return nil, nil
	}
	var err error
	if c.req.tape.lent() {
		err = s.lockBy(c.ctx, c.deadline())
	} else {
		err = t.lockAtHome(s, func() error { return s.lockBy(c.ctx, c.deadline()) })
	}
	if err != nil {
		return nil, err
	}
	if s.gone {
		s.mu.Unlock()
		return nil, nil
	}
	return s, nil
}

// openedBy returns the id of the stream that a request with this key opened, or 0.
func (t *streamTable) openedBy(key []byte) uint64 {
	if len(key) == 0 {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, s := range t.held {
		if bytes.Equal(s.opener, key) {
			return id
		}
	}
	return 0
}

// forgetOpener has the next request with that key run, and not get the stream's baton.
func (t *streamTable) forgetOpener(s *stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.opener = nil
}

// park moves a session to its locked stream, whose client was last heard at the given time.
func (t *streamTable) park(s *stream, from *session, repeatOnly bool, lastAt time.Duration) {
	s.session = from.take()
	t.mu.Lock()
	s.status = status{lastAt: lastAt, inTransaction: s.session.open(), writing: s.session.turn == writing, repeatOnly: repeatOnly}
	if repeatOnly {
		t.limitRepeats()
	}
	t.mu.Unlock()
	t.police(s)
	if t.db.engine.crowds(s) {
		s.timer.Reset(0) // so that this request doesn't wait for the disk
	}
}

// limitRepeats has all but the latest streams end that are held only for a resend. The caller holds t.mu.
func (t *streamTable) limitRepeats() {
	held := slices.DeleteFunc(slices.Collect(maps.Values(t.held)), func(s *stream) bool { return !s.repeatOnly })
	slices.SortFunc(held, func(a, b *stream) int { return cmp.Compare(a.lastAt, b.lastAt) })
	for _, s := range held[:max(len(held)-maxRepeats, 0)] {
		s.surplus.Store(true)
		s.timer.Reset(0)
	}
}

// end releases a locked stream and its session for good.
func (t *streamTable) end(s *stream) {
	t.endLoan(s) // before the turn goes to a transaction that may be lent too
	s.session.release()
	t.db.engine.forgetLast(s)
	s.gone = true
	s.timer.Stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.held, s.id)
	if len(t.held) == 0 {
		t.held = nil
	}
	t.db.engine.streams.Add(-1)
}

// forfeit loses the transaction of a locked stream, and ends the stream if its baton has all the rest.
func (t *streamTable) forfeit(s *stream, why txn.Cause) {
	t.db.engine.causes.add(s, why)
	ctx, cancel := context.WithTimeout(context.Background(), blockingIdle)
	defer cancel()
	x := new(executor)
	x.start(ctx, t.db, new(Request), nil)
	x.resume(s)
	needed := x.private() || !s.stored.FitsBaton() // as its client's baton says, even if the rollback ends the need
	x.forfeit(why)
	t.forgetOpener(s)
	if needed && !x.gone {
		t.park(s, &x.session, false, s.lastAt)
	} else {
		s.session = x.take()
		t.end(s)
	}
}

// causeOf says why the table no longer holds what a baton names.
func (t *streamTable) causeOf(b *baton.Baton) txn.Cause {
	switch late := t.db.engine.causes.of(b); {
	case late != txn.UnknownCause:
		return late
	case b.Cause == txn.UnknownCause && b.Stream>>ownIDBits != t.idPrefix>>ownIDBits:
		return txn.ByNewWriter
	}
	return b.Cause
}

// busy says whether a stream is held for more than a resend of its last request.
func (t *streamTable) busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inUse() > 0
}

// inTransaction says whether any transaction is open, or about to be.
func (t *streamTable) inTransaction() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.held {
		if s.inTransaction {
			return true
		}
	}
	return t.opening > 0
}

// pause holds back new transactions. It reports whether they were let in until now.
func (t *streamTable) pause() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resumed != nil || t.db.closed.Load() {
		return false
	}
	t.resumed = make(chan struct{})
	return true
}

func (t *streamTable) resume() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resumed != nil {
		close(t.resumed)
		t.resumed = nil
	}
}

// mayBegin refuses a new transaction, or returns the event that it must wait for, if there is one.
func (t *streamTable) mayBegin() (resumed <-chan struct{}, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.resumed, t.room()
}

// begin counts a new transaction as open, unless those are held back.
func (t *streamTable) begin() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resumed == nil {
		t.opening++
	}
	return t.resumed == nil
}

// enterSend notes a request, or else returns a channel that tells of the end of the one that has its key.
func (t *streamTable) enterSend(hash uint64) (ended chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.keyed == nil {
		t.keyed = map[uint64]chan struct{}{}
	}
	ended, sent := t.keyed[hash]
	if sent && ended == nil {
		ended = make(chan struct{})
	}
	t.keyed[hash] = ended
	return ended
}

// endBeginning undoes begin, if the request was counted, and enterSend.
func (t *streamTable) endBeginning(counted bool, hash uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if counted {
		t.opening--
	}
	if ended := t.keyed[hash]; ended != nil {
		close(ended)
	}
	delete(t.keyed, hash)
}
