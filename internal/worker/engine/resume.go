package engine

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// standing is how a run's stream stands with its client.
type standing struct {
	stream   *stream // locked, if the writer holds it
	session  sqlite.Session
	orphaned bool  // the baton names a stream that the writer doesn't hold, or no longer in that state
	gone     bool  // its temporary tables or stored SQL are, so its next statement outside that transaction closes it
	cause    cause // of that, or of the transaction's loss
	closed   bool  // the answer gets no baton
	finished bool  // the client has closed it
	lingers  bool  // see [run.linger]
	failure  error // the last in its answer

	concluded bool // the COMMIT of its lost transaction has failed
}

// read decodes the request, and takes on the part of its stream that the baton carries.
func (r *run) read(tenant string, known *hrana.Shapes) (b baton, err error) {
	if r.req.measured != nil {
		r.body.MakeRoom(*r.req.measured)
	}
	if err := r.body.Decode(r.req.Body, r.req.Cursor, known); err != nil {
		return b, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	r.guard = stock.NewGuard(&r.body.Call, r.req.Clients, tenant)
	b.session.Unknown = sqlite.Unknown{LastRowID: true, Changes: true}
	if len(r.body.Baton) > 0 {
		b, err = r.engine.batons.decode(&r.batons, tenant, r.body.Baton)
	}
	r.session, r.stored, r.dump = b.session, append(r.stored, b.stored...), b.dump
	if !b.inTransaction {
		r.session.StopDeferring()
	}
	return b, err
}

// resume takes on the stream that the writer holds for b. If the request is that stream's last one
// again, it returns the answer instead.
func (r *run) resume(b *baton) (*exchange, error) {
	if b.stream == 0 {
		r.state, r.gone, r.cause = lostIf(b.lost), b.needsWriter, b.cause
		return nil, nil
	}
	s, err := r.lockStream(b.stream)
	if err != nil {
		return nil, err
	}
	if s != nil {
		switch {
		case s.readOnlyToken != r.req.ReadOnly:
			s.mu.Unlock()
			return nil, fmt.Errorf("%w: the stream was opened with a token of other rights", ErrBadRequest)
		case b.spoilt:
			r.db.endStream(s)
		case b.seq == s.seq:
			r.stream, r.holdings, s.holdings = s, s.holdings, holdings{}
			r.stored = append(r.stored[:0], s.stored...)
			if b.lost || b.inTransaction && !r.open() {
				r.forfeit(r.db.causeOf(b))
			} else if !r.open() {
				r.state = txn.State{}
			}
			return nil, nil
		case b.seq == s.seq-1:
			if last, err := r.repeats(s); last != nil || err != nil {
				s.mu.Unlock()
				return last, err
			}
			// Its client got a refusal in place of the last answer, or is about to be told of a loss instead, or has given up waiting.
			if b.lost || b.inTransaction && s.inTransaction && (s.last.request == sha256.Sum256(r.req.Body) || r.givesUp()) {
				b.cause = cmp.Or(b.cause, byLostAnswer)
				r.db.endStream(s)
			}
		}
		s.mu.Unlock()
	}
	r.orphaned = true
	r.state, r.gone, r.cause = lostIf(b.inTransaction), b.needsWriter || !b.inTransaction, r.db.causeOf(b)
	if !b.lost && r.engine.spent.has(b.stream, b.seq) {
		r.cause = byCommit
	}
	return nil, nil
}

func lostIf(lost bool) txn.State {
	if lost {
		return txn.Lost()
	}
	return txn.State{}
}

// givesUp says whether the request begins with a ROLLBACK, or closes its stream.
func (r *run) givesUp() bool {
	for i, req := range r.body.Requests {
		sql := req.SQL
		if len(req.Steps) > 0 {
			sql = req.Steps[0].SQL
		}
		r.stored.resolve(&sql)
		if req.Type == hrana.Close || i == 0 && req.Type != hrana.StoreSQL && req.Type != hrana.Describe && sqltext.Classify(sql.Text) == sqltext.Rollback {
			return true
		}
	}
	return false
}

// repeats returns s's last exchange, if the request is that one again.
func (r *run) repeats(s *stream) (_ *exchange, err error) {
	last := s.last
	if last.request != sha256.Sum256(r.req.Body) {
		return nil, nil
	}
	if last.shelved != nil {
		last.answer, err = r.engine.shelf.get(r.ctx, r.deadline(), last.shelved)
	}
	if last.answer == nil {
		return nil, err
	}
	return &last, nil
}

// opener returns the key by which a later attempt finds the stream that this one opens. A read ignores its key.
func (r *run) opener() []byte {
	if r.req.ReadOnly || !r.plan.Writes && !r.plan.Drafts {
		return nil
	}
	return r.req.Key
}

// resent returns the answer to an earlier attempt that opened a stream. Running this one too would
// leave that stream behind, with the write turn.
func (r *run) resent() (*exchange, error) {
	if err := r.awaitFirstSend(r.opener()); err != nil {
		return nil, err
	}
	s, err := r.lockStream(r.db.openedBy(r.opener()))
	if s == nil {
		return nil, err
	}
	defer s.mu.Unlock()
	if s.readOnlyToken != r.req.ReadOnly {
		return nil, nil
	}
	return r.repeats(s)
}

func (r *run) replay(dst []byte, last *exchange) reply {
	if last == nil {
		return reply{}
	}
	return reply{append(dst, last.answer...), basisOf(last.shown, r.db.pages.TXID())}
}
