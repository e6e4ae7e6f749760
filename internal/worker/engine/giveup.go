package engine

import (
	"context"
	"errors"

	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/baton"
)

// A transaction can be given up from outside its stream: by a worker that has refused one of its requests.

// ErrNotRolledBack says that the writer doesn't hold a transaction as its baton left it. It may have gone on, or ended in either way.
var ErrNotRolledBack = errors.New("the transaction is no longer as its baton left it")

// Signed says whether this cluster has made the baton for a tenant of that name, whose writer held its transaction.
func (e *Engine) Signed(tenant string, text []byte) bool {
	b, err := e.batons.Decode(new(baton.Room), tenant, text)
	return err == nil && b.InTransaction && b.Stream != 0
}

// RollBack loses the transaction of a baton, unless a request has run on that baton. Whoever refused that request may
// be late, and another may have delivered it. After a nil, no baton can commit the transaction.
func (d *Database) RollBack(ctx context.Context, text []byte) error {
	b, err := d.engine.batons.Decode(new(baton.Room), d.name, text)
	s := d.streams.find(b.Stream)
	if err != nil || b.Tenant != d.id || !b.InTransaction || s == nil {
		return ErrNotRolledBack
	}
	if err := d.streams.lockAtHome(s, func() error { return s.lockWhile(ctx) }); err != nil {
		return err
	}
	defer s.mu.Unlock()
	if s.gone || s.seq != b.Seq {
		return ErrNotRolledBack
	}
	if s.inTransaction {
		d.streams.forfeit(s, txn.ByRefusal)
	}
	return nil
}
