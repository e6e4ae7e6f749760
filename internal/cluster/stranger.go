package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A worker that starts without a mark is a stranger to its storage: it can't tell that from an old copy. Its mark says so until
// storage has shown the mark of a worker that is no stranger, or an era has begun. If all are strangers, as when the operator goes on
// with a copy, an embedded replica may have commits that storage lacks. So an era must begin before one is served.

// An Acquaintance makes sure that storage hasn't gone back within the present era.
type Acquaintance struct {
	binding *Binding
	records *Records

	enrolled chan struct{} // closed once first is set
	first    *Record       // as this start enrolled
	sure     atomic.Bool
	making   singleflight.Group
}

// Acquaint has a stranger look out for a worker that is none.
func (b *Binding) Acquaint(r *Records) *Acquaintance {
	a := &Acquaintance{binding: b, records: r, enrolled: make(chan struct{})}
	if b.marks.stranger.Load() {
		b.node.tasks.Go(a.seek)
	} else {
		a.sure.Store(true)
		close(a.enrolled)
	}
	return a
}

func (a *Acquaintance) seek() {
	b, ctx := a.binding, a.binding.node.ctx
	select {
	case <-a.records.Enrolled():
	case <-ctx.Done():
		return
	}
	a.first = a.records.Current()
	if a.newCluster() {
		a.settle()
	}
	close(a.enrolled)
	for !a.sure.Load() && ctx.Err() == nil {
		_, _ = a.inquire(b.circle().some(askedInDoubt)) // the next round tries again
		ctxtime.Sleep(ctx, lookEvery)
	}
}

// newCluster says whether there has surely been no tenant to lose. The record of an earlier release is blank even if there has.
func (a *Acquaintance) newCluster() bool {
	n := a.binding.node
	if !a.first.Blank() || n.hadLog {
		return false
	}
	used, err := storage.EverUsed(n.ctx, a.records.storage)
	return err == nil && !used
}

func (a *Acquaintance) settle() {
	a.binding.marks.stranger.Store(false)
	a.binding.marks.save()
	a.sure.Store(true)
}

// newEra says whether one has begun for all tenants since this start enrolled.
func (a *Acquaintance) newEra(r *Record) bool { return r.Losses[""] != a.first.Losses[""] }

// inquire settles the matter if one of those workers or the record allows that. It returns how many have said that they are strangers.
func (a *Acquaintance) inquire(workers []string) (strangers int, _ error) {
	ctx, cancel := context.WithTimeout(a.binding.node.ctx, 2*readTimeout)
	defer cancel()
	var proof map[string]lease.Version
	for i, heard := range a.binding.exchangeAll(ctx, workers, readTimeout) {
		if heard.Stranger {
			strangers++
		} else if answered := heard.Clock != 0; answered && (proof == nil || heard.Lease != 0) { // a new cluster's marks are 0 for a second
			proof = map[string]lease.Version{workers[i]: heard.Version}
		}
	}
	if proof != nil {
		if _, err := a.binding.compare(ctx, proof); err != nil {
			return 0, err
		}
		if _, err := a.records.Refresh(ctx); err != nil { // that worker may just have begun an era
			return 0, err
		}
	}
	if proof != nil || a.newEra(a.records.Current()) {
		a.settle()
	}
	return strangers, nil
}

// Ensure returns once the current record's era may be used. It begins one if need be.
func (a *Acquaintance) Ensure(ctx context.Context) error {
	if a.sure.Load() {
		return nil
	}
	select {
	case result := <-a.making.DoChan("", func() (any, error) { return nil, a.askAll() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// askAll needs most workers to be strangers, so that a new one that is alone for a while doesn't have every replica start afresh.
func (a *Acquaintance) askAll() error {
	n := a.binding.node
	ctx, cancel := context.WithTimeout(n.ctx, 3*readTimeout)
	defer cancel()
	select {
	case <-a.enrolled:
	case <-ctx.Done():
		return errNotEnrolled
	}
	others, err := a.records.Workers(ctx)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == n.config.Name })
	strangers, err := a.inquire(others)
	if err != nil || a.sure.Load() {
		return err
	}
	if 2*strangers < len(others) {
		return fmt.Errorf("the workers that run can't tell whether storage has gone back to a copy, and %d others don't answer: "+
			"start one of those, or run `paddock accept-loss --all`, after which every replica must start afresh", len(others)-strangers)
	}
	_, err = a.records.Update(ctx, func(r *Record) error {
		if !a.newEra(r) {
			r.NoteLoss()
		}
		return nil
	})
	if err == nil {
		n.config.Logger.Warn("libSQL's embedded replicas must start afresh, since no worker can tell this storage from an old copy")
		a.settle()
	}
	return err
}
