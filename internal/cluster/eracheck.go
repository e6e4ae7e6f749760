package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

// amnesiaPolls is how often an amnesiac asks its neighbours.
const amnesiaPolls = 2 * time.Second

// An EraCheck keeps a worker from relying on an era within which storage may have gone back. Embedded replicas could have commits
// that it lacks, and its migrations could lack an amendment. Only an amnesiac ([oldcopy.Guard.Amnesiac]) has that doubt. It ends once another worker's mark has vouched
// for storage, or an era has begun. If all are amnesiacs, as when the operator goes on with a copy, an era must begin.
type EraCheck struct {
	binding *Binding
	records *Records

	enrolled chan struct{} // closed once first is set
	first    *Record       // as this start enrolled
	making   singleflight.Group
}

// CheckEras has an amnesiac look out for a worker that is none. It comes before the worker serves, since a cluster that has
// been used can no longer be known as new.
func (b *Binding) CheckEras(r *Records) *EraCheck {
	c := &EraCheck{binding: b, records: r, enrolled: make(chan struct{})}
	if b.Amnesiac() && c.newCluster(r.Current()) {
		b.EndAmnesia()
	}
	if b.Amnesiac() {
		b.node.tasks.Go(c.seek)
	} else {
		close(c.enrolled)
	}
	return c
}

func (c *EraCheck) seek() {
	b, ctx := c.binding, c.binding.node.ctx
	select {
	case <-c.records.Enrolled():
	case <-ctx.Done():
		return
	}
	c.first = c.records.Current()
	if c.newCluster(c.first) { // storage may not have answered the first time
		c.binding.EndAmnesia()
	}
	close(c.enrolled)
	for b.Amnesiac() && ctx.Err() == nil {
		_, _ = c.poll(b.Neighbours()) // the next round tries again
		ctxtime.Sleep(ctx, amnesiaPolls)
	}
}

// newCluster says whether there has surely been no tenant or migration to lose. The record of an earlier release is blank even if there has.
func (c *EraCheck) newCluster(r *Record) bool {
	n := c.binding.node
	if !r.Blank() || len(r.Migrations) > 0 || len(r.Groups) > 0 || n.hadLog {
		return false
	}
	ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
	defer cancel()
	used, err := storage.EverUsed(ctx, c.records.storage)
	return err == nil && !used
}

// newEra says whether one has begun for all tenants, and for the record itself, since this start enrolled.
func (c *EraCheck) newEra(r *Record) bool { return r.Rewound != c.first.Rewound }

// poll ends the amnesia if one of those workers or the record allows that. It returns how many have said that they are amnesiacs.
func (c *EraCheck) poll(workers []string) (amnesiacs int, _ error) {
	ctx, cancel := context.WithTimeout(c.binding.node.ctx, 2*readTimeout)
	defer cancel()
	vouched, amnesiacs, err := c.binding.Poll(ctx, workers)
	if vouched {
		_, err = c.records.Refresh(ctx) // that worker may just have begun an era
	}
	if err != nil {
		return 0, err
	}
	if vouched || c.newEra(c.records.Current()) {
		c.binding.EndAmnesia()
	}
	return amnesiacs, nil
}

// Ensure returns once the current record's era may be used. It begins one if need be.
func (c *EraCheck) Ensure(ctx context.Context) error {
	if !c.binding.Amnesiac() {
		return nil
	}
	_, err := parallel.Share(ctx, &c.making, "", func() (any, error) { return nil, c.askAll() })
	return err
}

// askAll needs most workers to be amnesiacs, so that a new one that is alone for a while doesn't have every replica start afresh.
func (c *EraCheck) askAll() error {
	n := c.binding.node
	ctx, cancel := context.WithTimeout(n.ctx, 3*readTimeout)
	defer cancel()
	select {
	case <-c.enrolled:
	case <-ctx.Done():
		return errNotEnrolled
	}
	others, err := c.records.Workers(ctx)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == n.config.Name })
	amnesiacs, err := c.poll(others)
	if err != nil || !c.binding.Amnesiac() {
		return err
	}
	if 2*amnesiacs < len(others) {
		return fmt.Errorf("the workers that run can't tell whether storage has gone back to a copy, and %d others don't answer: "+
			"start one of those, or run `paddock accept-loss --all`, after which every replica must start afresh, and the migrations must be confirmed", len(others)-amnesiacs)
	}
	_, err = c.records.Update(ctx, func(r *Record) error {
		if !c.newEra(r) {
			r.NoteLoss()
			r.findRewound()
		}
		return nil
	})
	if err == nil {
		n.config.Logger.Warn("no worker can tell this storage from an old copy, so libSQL's embedded replicas must start afresh, " +
			"and groups with migrations wait for `paddock migrate confirm`")
		c.binding.EndAmnesia()
	}
	return err
}
