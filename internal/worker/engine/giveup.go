package engine

import (
	"context"
	"errors"
	"fmt"

	"paddock/internal/base/hrana"
)

// A transaction can be given up from outside its stream: by a worker that has refused one of its requests, or by a
// client that has dropped its baton.

// ErrNotRolledBack says that the writer doesn't hold a transaction as its baton left it. It may have gone on, or ended in either way.
var ErrNotRolledBack = errors.New("the transaction is no longer as its baton left it")

var errDropped = fmt.Errorf("%w: the client has dropped its transaction's baton", ErrBadRequest)

// Signed says whether this cluster has made the baton for a tenant of that name, whose writer held its transaction.
func (e *Engine) Signed(tenant string, text []byte) bool {
	b, err := e.batons.decode(new(batonRoom), tenant, text)
	return err == nil && b.inTransaction && b.stream != 0
}

// RollBack loses the transaction of a baton, unless a request has run on that baton. Whoever refused that request may
// be late, and another may have delivered it. After a nil, no baton can commit the transaction.
func (d *Database) RollBack(ctx context.Context, text []byte) error {
	b, err := d.engine.batons.decode(new(batonRoom), d.name, text)
	s := d.heldStream(b.stream)
	if err != nil || b.tenant != d.id || !b.inTransaction || s == nil {
		return ErrNotRolledBack
	}
	if err := s.lockWhile(ctx); err != nil {
		return err
	}
	defer s.mu.Unlock()
	if s.gone || s.seq != b.seq {
		return ErrNotRolledBack
	}
	if s.inTransaction {
		d.forfeit(s, byRefusal)
	}
	return nil
}

// refuseBaton returns why a request can't be read. If that is because its client has dropped a transaction's baton,
// it first ends that stream, so that nobody waits for it and no COMMIT that is still on its way can follow.
func (r *run) refuseBaton(err error) error {
	id, dropped := hrana.Dropped(r.body.Baton)
	if !dropped || !errors.Is(err, errBaton) {
		return err
	}
	s := r.db.heldStream(id)
	if s == nil || s.readOnlyToken != r.req.ReadOnly {
		return errDropped
	}
	s.cancelled.Store(true) // the request that the client gave up on may still be running
	ctx, cancel := context.WithDeadline(r.ctx, r.deadline())
	defer cancel()
	if s.lockWhile(ctx) == nil {
		defer s.mu.Unlock()
		if !s.gone {
			r.db.endStream(s)
		}
	}
	return errDropped
}

func (d *Database) heldStream(id uint64) *stream {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.streams[id]
}

func (s *stream) lockWhile(ctx context.Context) error {
	select {
	case s.mu <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
