package engine

import (
	"context"
	"errors"
)

// A transaction can be given up from outside its stream: by a worker that has refused one of its requests.

// ErrNotRolledBack says that the writer doesn't hold a transaction as its baton left it. It may have gone on, or ended in either way.
var ErrNotRolledBack = errors.New("the transaction is no longer as its baton left it")

// Signed says whether this cluster has made the baton for a tenant of that name, whose writer held its transaction.
func (e *Engine) Signed(tenant string, text []byte) bool {
	b, err := e.batons.decode(new(batonRoom), tenant, text)
	return err == nil && b.inTransaction && b.stream != 0
}

// RollBack loses the transaction of a baton, unless a request has run on that baton. Whoever refused that request may
// be late, and another may have delivered it. After a nil, no baton can commit the transaction.
func (d *Database) RollBack(ctx context.Context, text []byte) error {
	b, err := d.engine.batons.decode(new(batonRoom), d.name, text)
	s := d.streams.find(b.stream)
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
		d.streams.forfeit(s, byRefusal)
	}
	return nil
}
