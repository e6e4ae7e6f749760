package engine

import (
	"context"
	"time"

	"paddock/internal/base/loan"
	"paddock/internal/base/stock"
)

// borrowedTime is for how long a borrower runs a request. A longer one gains little there, and would run twice in the write
// turn. At the writer it also shows among the running work, and can be cancelled.
const borrowedTime = 10 * time.Millisecond

// A Borrowed is a transaction that a standby runs on its own pages, and never commits. It takes one call at a time.
type Borrowed struct{ run lentRun }

// Borrow runs what the writer has answered of a lent transaction. The database is a standby's, whose pages are the
// loan's, and stand still until [Borrowed.Close]. The end of ctx stops whatever is running.
func (d *Database) Borrow(ctx context.Context, l *loan.Loan, clients stock.Policy) (*Borrowed, error) {
	f, err := readFooting(l.Terms)
	if err != nil {
		return nil, err
	}
	if d.defined.Swap(f.defined) != f.defined {
		d.forgetSchema()
	}
	f.heardAt, f.clients = d.engine.now(), clients
	b := &Borrowed{lentRun{db: d, ctx: ctx, name: l.Name, footing: &f, limits: f.limits}}
	b.run.limits.SQLTime = min(f.limits.SQLTime, borrowedTime)
	if err := b.run.repeat(l.Steps); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Serve answers the transaction's next request at the end of dst, and returns what the writer needs to repeat it.
//
// It fails if the request would end the transaction, if any statement fails or takes long, or if it is anything but plain
// reading and writing of rows. The writer must then run that request, and the caller closes b.
func (b *Borrowed) Serve(body []byte, cursor bool, dst []byte) (answer []byte, _ loan.Step, err error) {
	t := &tape{role: borrowing}
	answer, err = b.run.serve(t, body, cursor, dst)
	return answer, t.step, err
}

// Close rolls the transaction back. That keeps its connection, with the statements that are prepared there.
func (b *Borrowed) Close() {
	d := b.run.db
	s := d.streams.find(uint64(b.run.name))
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone {
		return
	}
	x := new(executor)
	x.start(context.WithoutCancel(b.run.ctx), d, &Request{limits: &b.run.footing.limits}, nil)
	x.resume(s)
	if x.open() && (x.attach() != nil || x.rewind() != nil) {
		x.closeConn()
	}
	s.session = x.take()
	d.streams.end(s)
}
