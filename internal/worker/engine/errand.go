package engine

import (
	"context"
	"math"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
)

// An errand is an operator's SQL that goes to many tenants. It waits its turn and keeps to the limits, as
// the tenant's own requests do, but adds nothing to the tenant's usage.

// errandOwner has the prepared statements of all errands, whose values are no tenant's secret.
const errandOwner = math.MaxUint64

func (x *executor) statementsOwner() uint64 {
	if x.req.tab.errand {
		return errandOwner
	}
	return x.db.serial
}

// Errand calls fn on a snapshot if req is ReadOnly, and else in the write turn. If fn succeeds, commit gets all that
// it changed, as in [Database.Update]. Errand returns the last txid that fn's results reflect, which may not be committed yet.
// Of the request it also uses the deadline.
func (d *Database) Errand(ctx context.Context, req *Request, fn func(*Script) error, commit func(*pages.Writer) (lease.TXID, error)) (lease.TXID, error) {
	queue := &d.turn
	if req.ReadOnly {
		queue = &d.reads
	}
	req.tab.errand = true
	s := d.newScript(ctx, req)
	if err := queue.Enter(ctx, s.exec.deadline()); err != nil {
		return 0, d.refusal(queue, err)
	}
	if req.ReadOnly {
		defer queue.Leave()
		return s.view(1, fn)
	}
	return s.update(1, fn, commit)
}

// Limits returns those that the script runs under. Its caller must keep a result within them.
func (s *Script) Limits() *Limits { return s.exec.limits }
