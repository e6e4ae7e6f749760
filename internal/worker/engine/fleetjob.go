package engine

import (
	"context"
	"math"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
)

// A fleetJob is an operator's SQL that goes to many tenants. It waits its turn and keeps to the limits, as
// the tenant's own requests do, but adds nothing to the tenant's usage.

// fleetJobOwner has the prepared statements of all fleet jobs, whose values are no tenant's secret.
const fleetJobOwner = math.MaxUint64

func (x *executor) statementsOwner() uint64 {
	if x.req.tab.fleetJob {
		return fleetJobOwner
	}
	return x.db.serial
}

// FleetJob calls fn on a snapshot if req is ReadOnly, and else in the write turn. If fn succeeds, commit gets all that
// it changed, as in [Database.Update]. FleetJob returns the last txid that fn's results reflect, which may not be committed yet.
// Of the request it also uses the deadline.
func (d *Database) FleetJob(ctx context.Context, req *Request, fn func(*Script) error, commit func(*pages.Writer) (lease.TXID, error)) (lease.TXID, error) {
	queue := &d.turn
	if req.ReadOnly {
		queue = &d.reads
	}
	req.tab.fleetJob = true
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

// ClaimResult claims the memory for a result of so many bytes, before its caller has them, and until the script ends.
func (s *Script) ClaimResult(size int) error { return s.exec.meter.claimAnswer(size) }
