package engine

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine/sqlite"
)

// standing is how a run's stream stands with its client.
type standing struct {
	stream   *stream // locked, if the writer holds it
	session  sqlite.Session
	orphaned bool         // the baton names a stream that the writer doesn't hold, or no longer in that state
	lost     bool         // the client's transaction is rolled back, and it hasn't said ROLLBACK yet
	tempLost bool         // its temporary tables are gone, so the stream ends with the transaction
	closed   bool         // the answer gets no baton
	refusal  *hrana.Error // of every statement
}

// read decodes the request, and takes on the part of its stream that the baton carries.
func (r *run) read(tenant string, known *hrana.Shapes) (b baton, err error) {
	if err := r.body.Decode(r.req.Body, r.req.Cursor, known); err != nil {
		return b, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	if len(r.body.Baton) > 0 {
		b, err = r.engine.batons.decode(tenant, r.body.Baton)
	}
	r.session, r.stored = b.session, append(r.stored, b.stored...)
	return b, err
}

var errStreamLost = sqlite.NewError("STREAM_EXPIRED", "the stream's temporary tables or stored SQL are gone, "+
	"because it was idle for 5 minutes, exceeded a limit, or the tenant changed its writer; start a new stream")

// resume takes on the stream that the writer holds for b. If the request is that stream's last one
// again, it returns the answer instead.
func (r *run) resume(b *baton) (*exchange, error) {
	if b.stream == 0 {
		r.lost, r.tempLost = b.lost, b.hasTemp
		return nil, nil
	}
	if s := r.db.lockStream(b.stream); s != nil {
		switch {
		case s.readOnlyToken != r.req.ReadOnly:
			s.mu.Unlock()
			return nil, fmt.Errorf("%w: the stream was opened with a token of other rights", ErrBadRequest)
		case b.lost: // another worker has told the client so
			r.db.endStream(s)
		case b.seq == s.seq:
			r.stream, r.holdings, s.holdings = s, s.holdings, holdings{}
			r.stored = append(r.stored, s.stored...)
			return nil, nil
		case b.seq == s.seq-1:
			if last := r.repeats(s); last != nil {
				s.mu.Unlock()
				return last, nil
			}
		}
		s.mu.Unlock()
	}
	r.orphaned = true
	r.lost, r.tempLost = b.inTransaction, b.hasTemp
	if !r.lost {
		r.loseStream()
	}
	return nil, nil
}

// loseStream ends a stream whose statements could now mean other tables than the client does.
func (r *run) loseStream() { r.refusal, r.closed = errStreamLost, true }

// repeats returns s's last exchange, if the request is that one again.
func (r *run) repeats(s *stream) *exchange {
	if last := s.last; last.answer != nil && last.request == xxh3.Hash(r.req.Body) {
		return &last
	}
	return nil
}

// resent returns the answer to an earlier attempt that opened a stream. Running this one too would
// leave that stream behind, with the write turn.
func (r *run) resent() *exchange {
	s := r.db.lockStream(r.db.openedBy(r.req.Key))
	if s == nil {
		return nil
	}
	defer s.mu.Unlock()
	if s.readOnlyToken != r.req.ReadOnly {
		return nil
	}
	return r.repeats(s)
}

func (r *run) replay(dst []byte, last *exchange) reply {
	if last == nil {
		return reply{}
	}
	return reply{append(dst, last.answer...), Basis{TXID: r.db.pages.TXID()}} // a client must never see that go down
}
