package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/baton"
	"paddock/internal/worker/engine/sqlite"
)

// A checkout maps Hrana's batons to sessions. It gives a request's executor the session that the baton carries or
// names, and afterwards hands that to a [stream], or puts it into the next baton.
type checkout struct {
	x    *executor
	room baton.Room

	stored  baton.StoredSQL // a refused request's changes to it are dropped
	stores  bool            // the request has changed that
	lingers bool            // see [checkout.linger]
}

var errDropped = fmt.Errorf("%w: the client has dropped its transaction's baton", ErrBadRequest)

// read takes on the part of a session that a baton carries. An empty one is that of a new session.
func (c *checkout) read(text []byte) (b baton.Baton, err error) {
	x := c.x
	b.Session.Unknown = sqlite.Unknown{LastRowID: true, Changes: true}
	if len(text) > 0 {
		b, err = x.engine.batons.Decode(&c.room, x.db.name, text)
	}
	if err != nil {
		if id, dropped := hrana.Dropped(text); dropped {
			c.endDropped(id)
			return b, errDropped
		}
		return b, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	x.vars, x.dump, c.stored = b.Session, dumpStage(b.Dump), append(c.stored, b.Stored...)
	if !b.InTransaction {
		x.vars.StopDeferring()
	}
	return b, nil
}

// endDropped ends the stream whose baton its client has dropped, so that nobody waits for it, and no COMMIT that is still on its way can follow.
func (c *checkout) endDropped(id uint64) {
	streams := &c.x.db.streams
	s := streams.find(id)
	if s == nil || s.access != c.x.req.access() {
		return
	}
	defer c.x.db.Recall()()
	s.cancelled.Store(true) // the request that the client gave up on may still be running
	ctx, cancel := context.WithDeadline(c.x.ctx, c.x.deadline())
	defer cancel()
	if s.lockWhile(ctx) == nil {
		defer s.mu.Unlock()
		if !s.gone {
			streams.end(s)
		}
	}
}

// resume takes on the session that the writer holds for b. If the request is that stream's last one again, it returns the answer instead.
func (c *checkout) resume(b *baton.Baton, requests []sqlcall.Request) (*exchange, error) {
	x, streams := c.x, &c.x.db.streams
	if b.Stream == 0 {
		x.state, x.gone, x.cause = lostIf(b.Lost), b.NeedsWriter, b.Cause
		return nil, nil
	}
	s, err := streams.lock(&x.scope, b.Stream)
	if err != nil {
		return nil, err
	}
	if s != nil {
		switch {
		case s.access != x.req.access():
			s.mu.Unlock()
			return nil, fmt.Errorf("%w: the stream was opened with a token of other rights, or of another subject", ErrBadRequest)
		case b.Spoilt:
			streams.end(s)
		case b.Lent && s.returnedAt != 0 && b.Seq > s.returnedAt:
			// Its borrower has restarted, and forgotten what it answered. A late copy of that request may have run here since, with other results.
			streams.loseLoan(s)
		case b.Seq == s.seq:
			c.take(s, b)
			return nil, nil
		case x.req.tape.lent():
		case b.Seq == s.seq-1:
			if last, err := c.repeats(s); last != nil || err != nil {
				s.mu.Unlock()
				return last, err
			}
			// Its client got a refusal in place of the last answer, or is about to be told of a loss instead, or has given up waiting.
			if b.Lost || b.InTransaction && s.inTransaction && (s.last.request == sha256.Sum256(x.req.Body) || c.givesUp(requests)) {
				b.Cause = cmp.Or(b.Cause, txn.ByLostAnswer)
				streams.end(s)
			}
		}
		s.mu.Unlock()
	}
	x.orphaned = true
	x.state, x.gone, x.cause = lostIf(b.InTransaction), b.NeedsWriter || !b.InTransaction, streams.causeOf(b)
	if !b.Lost && x.engine.spent.has(b.Stream, b.Seq) {
		x.cause = txn.ByCommit
	}
	return nil, nil
}

// take moves a locked stream's session to the executor, and makes it agree with what the baton has told the client.
func (c *checkout) take(s *stream, b *baton.Baton) {
	x, vars := c.x, c.x.vars
	if s.lateCopy, s.claimed = false, true; len(s.opener) > 0 {
		x.engine.spent.add(xxh3.HashSeed(s.opener, x.db.serial), 0)
	}
	x.resume(s)
	x.stream, x.vars, c.stored = s, vars, append(c.stored[:0], s.stored...)
	if b.Lost || b.InTransaction && !x.open() {
		x.forfeit(x.db.streams.causeOf(b))
	} else if !x.open() {
		x.state = txn.State{}
	}
}

func lostIf(lost bool) txn.State {
	if lost {
		return txn.Lost()
	}
	return txn.State{}
}

// givesUp says whether the requests begin with a ROLLBACK, or close their stream.
func (c *checkout) givesUp(requests []sqlcall.Request) bool {
	for i, req := range requests {
		sql := req.SQL
		if len(req.Steps) > 0 {
			sql = req.Steps[0].SQL
		}
		c.stored.Resolve(&sql)
		if req.Type == sqlcall.Close || i == 0 && req.Type != sqlcall.StoreSQL && req.Type != sqlcall.Describe && sqltext.Classify(sql.Text) == sqltext.Rollback {
			return true
		}
	}
	return false
}

// repeats returns a locked stream's last exchange, if the request is that one again.
func (c *checkout) repeats(s *stream) (_ *exchange, err error) {
	x, last := c.x, s.last
	if last.request != sha256.Sum256(x.req.Body) {
		return nil, nil
	}
	last.answer = bytes.Clone(last.answer) // the stream's next request may overwrite it
	if last.spilled != nil {
		last.answer, err = x.engine.spill.get(x.ctx, x.deadline(), last.spilled)
	}
	if last.answer == nil {
		return nil, err
	}
	return &last, nil
}

// opener returns the key by which a later attempt finds the stream that this one opens. A read ignores its key.
func (c *checkout) opener() []byte {
	if x := c.x; x.req.ReadOnly || !x.plan.MeansToWrite && !x.plan.hot {
		return nil
	}
	return c.x.req.Key
}

// resent returns the answer to an earlier attempt that opened a stream. Running this one too would
// leave that stream behind, with the write turn.
func (c *checkout) resent() (*exchange, error) {
	x, streams := c.x, &c.x.db.streams
	if x.req.ReadOnly {
		return nil, nil
	}
	s, err := streams.lock(&x.scope, streams.openedBy(x.req.Key)) // whatever this attempt's plan, which may not be that one's
	if s == nil {
		return nil, err
	}
	defer s.mu.Unlock()
	if s.access != x.req.access() {
		return nil, nil
	}
	s.claimed = true
	return c.repeats(s)
}

// heedDisowning notes it if the request says that a stream's first answer has reached nobody.
func (c *checkout) heedDisowning() {
	if id, ok := hrana.Disowned(c.x.req.Body); ok {
		if s := c.x.db.streams.find(id); s != nil && s.access == c.x.req.access() {
			s.disowned.Store(true)
		}
	}
}

// needsWriter says whether the session has state that outlasts a transaction, and that no baton can carry.
func (c *checkout) needsWriter() bool { return c.x.private() || !c.stored.FitsBaton() }

// held says whether a stream keeps the session until its next request.
func (c *checkout) held() bool {
	return !c.x.closed && !c.x.gone && (c.x.open() || c.needsWriter() || c.owesRepeat())
}

// owesRepeat says whether the request's writes have ended their transaction outside the turn. They leave no
// receipt there, so only the stream can give a resend the same answer.
func (c *checkout) owesRepeat() bool {
	x := c.x
	return x.state.Lost() && x.stream != nil && x.plan.Drafts && x.turn != writing
}

// holdIfNeeded makes sure of a stream and of its memory, with so many bytes of the answer, while the request can still be refused.
func (c *checkout) holdIfNeeded(answerBytes int) (err error) {
	x := c.x
	if !c.held() {
		return nil
	}
	// A new stream's baton would reach nobody. An older stream's client has one, and may send the request again.
	if x.stream == nil && call.Gone(x.ctx, x.req.Client) {
		return context.Canceled
	}
	if err := x.countMemory(x.limits); err != nil {
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	if err := c.keep(answerBytes); err != nil {
		return err
	}
	return c.needStream(c.opener())
}

func (c *checkout) needStream(opener []byte) (err error) {
	if x := c.x; x.stream == nil {
		var id uint64
		if x.req.tape != nil {
			id = uint64(x.req.tape.name)
		}
		if x.stream, err = x.db.streams.add(id, x.req.access(), opener); err == nil {
			x.stream.lateCopy = len(opener) > 0 && !x.req.KeyedTransaction && x.engine.spent.has(xxh3.HashSeed(opener, x.db.serial), 0)
		}
	}
	return err
}

// keptMemory returns what the session holds while it waits for its client, and makes sure of a claim for that.
func (c *checkout) keptMemory(answerBytes int) int64 {
	if c.x.kept == nil {
		c.x.kept = c.x.engine.held.Claim(c.x.db.name)
	}
	if c.x.conn != nil {
		c.x.conn.Claimed()
	}
	if o := c.x.req.offered; o != nil {
		answerBytes += o.Bytes + len(c.x.req.Body)
	}
	own := int64(c.stored.Size()+answerBytes) + c.x.footprint()
	return own + c.x.holdSchema(own)
}

// keep claims the memory of a stream that the writer is about to hold.
func (c *checkout) keep(answerBytes int) error {
	defer c.x.engine.makeRoom()
	bytes := c.keptMemory(answerBytes)
	return c.x.kept.Keep(bytes)
}

// nextBaton returns the baton for the session as it is now, or nil if that is closed.
func (c *checkout) nextBaton() []byte {
	if c.x.closed {
		return nil
	}
	return c.batonOf(c.x.state.Inside(), c.held())
}

// earlyBaton returns the baton for the session as a cursor will leave it.
func (c *checkout) earlyBaton(inTransaction bool) ([]byte, error) {
	held := inTransaction || c.needsWriter()
	if held {
		if err := c.needStream(nil); err != nil {
			return nil, err
		}
	}
	return c.batonOf(inTransaction, held), nil
}

func (c *checkout) batonOf(inTransaction, held bool) []byte {
	x := c.x
	b := baton.Baton{Tenant: x.db.id, InTransaction: inTransaction, Lost: x.state.Lost(), Session: x.vars}
	b.NeedsWriter = x.gone || c.needsWriter()
	b.Turnless, b.Concluded = x.turn != writing, x.concluded && b.Lost
	b.Lent = x.req.stream != nil || x.req.tape != nil && x.req.tape.role == borrowing
	b.Awaited = inTransaction && !b.Turnless && (x.req.tape.lent() && x.req.tape.footing.awaited || x.db.awaited())
	if b.Lost || x.gone {
		b.Cause = x.cause
	}
	if !inTransaction {
		b.Dump = byte(x.dump)
	}
	if held {
		b.Stream, b.Seq = x.stream.id, x.stream.seq+1
	}
	if c.stored.FitsBaton() {
		b.Stored = c.stored
	}
	return x.engine.batons.Encode(&c.room, x.db.name, &b)
}

// reusedAnswerBytes is the most room that an open transaction keeps from one answer to the next. It isn't counted.
const reusedAnswerBytes = 8 << 10

// remember moves the stream on to its next baton, with the answer for a resend of this one.
func (c *checkout) remember(answer []byte, shown lease.TXID) {
	x, s := c.x, c.x.stream
	if s == nil || !c.held() && !c.lingers {
		return
	}
	s.seq++
	var room []byte
	if x.open() && !s.repeatOnly && cap(s.last.answer) <= reusedAnswerBytes { // so none is being spilled
		room = s.last.answer[:0]
	}
	x.engine.forgetLast(s)
	s.last = exchange{request: sha256.Sum256(x.req.Body), shown: shown}
	if len(answer) <= maxReplayBytes && !x.meter.flushed {
		room = append(room, answer...)
		s.last.answer = room
	}
	if c.stores || s.seq == 1 {
		s.stored.Keep(c.stored)
	}
}

// giveBack takes the session from the executor. Unless a stream is to hold it, that ends it.
func (c *checkout) giveBack(answerBytes int) {
	x, s := c.x, c.x.stream
	if s == nil {
		x.release()
		return
	}
	defer s.mu.Unlock()
	s.sending.Store(false)
	if !c.held() && (!c.lingers || !c.linger(answerBytes)) {
		s.session = x.take()
		x.db.streams.end(s)
		return
	}
	if x.plan.habit != 0 && x.open() {
		x.tx.habit = x.plan.habit
	}
	x.shed(x.limits)
	repeatOnly := c.lingers || c.owesRepeat() && !x.open() && !c.needsWriter()
	if repeatOnly && x.conn == nil && x.kept != nil {
		x.kept.Force(int64(c.stored.Size() + len(s.last.answer)))
	}
	x.db.streams.park(s, &x.session, repeatOnly, x.engine.now())
}

// linger keeps nothing of a stream but its answer, if there is room for that. Its request has written and
// then undone that, or closed it, and left no receipt for a resend. No later baton names it.
func (c *checkout) linger(answerBytes int) bool {
	s := c.x.stream
	c.x.release()
	c.stored, s.stored = c.stored[:0], nil
	c.x.db.streams.forgetOpener(s)
	return s.last.answer != nil && c.keep(answerBytes) == nil
}
