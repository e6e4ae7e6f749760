package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pace"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

const (
	sharesAtOnce = 4
	namesAtOnce  = 64 // of one share
	// batchTime is about how much work a worker's death undoes.
	batchTime = 5 * time.Second
	// lookEvery is how often a worker looks for shares that have become its own, and tries again after trouble.
	lookEvery = 500 * time.Millisecond
	// retryDamageEvery is how often damage is looked at again unasked. A directory that isn't mounted looks like damage too.
	retryDamageEvery = 10 * time.Minute
)

// Run does this worker's part of any restore, until ctx ends. news tells it of changes to the cluster record.
func (r *Restorer) Run(ctx context.Context, news <-chan struct{}) {
	ctx = pace.WithRank(ctx, pace.Background)
	for r.noteEarlierUse(ctx) != nil && ctxtime.Sleep(ctx, batchTime) {
		continue
	}
	for ctx.Err() == nil {
		if record := r.cfg.Records.Current(); record.Copying() {
			r.runRound(ctx, record)
			continue
		}
		r.opened.Store(nil)
		select {
		case <-ctx.Done():
		case <-news:
		}
	}
}

// noteEarlierUse marks a cluster that got its tenants under a release with no B1, so that an absent name costs it no read of the record.
func (r *Restorer) noteEarlierUse(ctx context.Context) error {
	if !r.cfg.Records.Current().Blank() {
		return nil
	}
	used, err := storage.EverUsed(ctx, r.Storage)
	if used {
		_, err = r.cfg.Records.MarkUsed(ctx)
	}
	return err
}

// A round is a worker's work on a restore, until the command is run again.
type round struct {
	*Restorer
	record *cluster.Record
	copier *copier     // once the backup is open
	done   []bool      // for each share
	stuck  []time.Time // since when it has been left for damaged
}

func (r *Restorer) runRound(ctx context.Context, record *cluster.Record) {
	n := record.Restore.Shares
	w := &round{Restorer: r, record: record, done: make([]bool, n), stuck: make([]time.Time, n)}
	for w.current() {
		from, unopened := r.source(ctx, record)
		if w.copier == nil && from != nil {
			w.copier = r.newCopier(from)
		}
		var group errgroup.Group
		group.SetLimit(sharesAtOnce)
		for share := range n {
			if !w.done[share] && w.due(share) && w.owns(share) {
				group.Go(func() error { return w.tend(ctx, share, unopened) })
			}
		}
		if err := cmp.Or(group.Wait(), w.finish(ctx)); err != nil && ctx.Err() == nil {
			r.cfg.Logger.Debug("the restore will be tried again", "error", err)
		}
		if !ctxtime.Sleep(ctx, lookEvery) {
			return
		}
	}
}

func (w *round) current() bool {
	now := w.cfg.Records.Current()
	return now.Copying() && now.Restore.Round == w.record.Restore.Round
}

func (w *round) due(share int) bool { return time.Since(w.stuck[share]) >= retryDamageEvery }

func (w *round) owns(share int) bool { return w.current() && w.cfg.Mine(shareName(share)) }

// tend takes a share as far as it can go for now. If the backup couldn't be opened, it only says so.
func (w *round) tend(ctx context.Context, share int, trouble error) error {
	p, err := w.load(ctx, share)
	if w.done[share] = p.done(); err != nil || p.done() {
		return err
	}
	if p.Passed >= w.record.Restore.Round && w.stuck[share].IsZero() {
		w.stuck[share] = time.Now()
		return nil
	}
	if w.stuck[share] = (time.Time{}); p.Passed > 0 {
		p = progress{}
	}
	for trouble == nil && p.Passed == 0 && w.owns(share) {
		if p, trouble = w.batch(ctx, share, p); trouble == nil {
			if err := w.save(ctx, share, p); err != nil {
				return err
			}
		}
	}
	if why := fmt.Sprintf("%s: %v", w.cfg.Worker, trouble); trouble != nil && why != p.Trouble && ctx.Err() == nil {
		w.cfg.Logger.Warn("can't copy from the backup; will try again", "error", trouble)
		p.Trouble = why
		return w.save(ctx, share, p)
	}
	return nil
}

// batch copies a share's next names. After an error it returns the progress as it was.
func (w *round) batch(ctx context.Context, share int, before progress) (progress, error) {
	var mu sync.Mutex
	var tally api.RestoreTally
	var tenants []Found
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesAtOnce)
	count := func(name string, one api.RestoreTally, err error) error {
		if errors.Is(err, ErrDamaged) { // it stops no name that doesn't need this one
			one, err = api.RestoreTally{Failed: 1, SomeProblems: []string{fmt.Sprintf("restoring %s: %v", name, err)}}, nil
		}
		mu.Lock()
		defer mu.Unlock()
		add(&tally, one)
		return err
	}
	p, began := progress{RestoreTally: before.RestoreTally, After: before.After, Passed: w.record.Restore.Round}, time.Now()
	for f, err := range namesOf(ctx, w.copier.from, share, p.After) {
		if err != nil {
			group.Go(func() error { return count("a part of the index", api.RestoreTally{}, err) })
			break
		}
		tenants = append(tenants, f.tenants()...)
		group.Go(func() error {
			result, err := w.copier.restore(ctx, f)
			return count(f.Name, result.tally(f), err)
		})
		if p.After = f.Name; time.Since(began) > batchTime || ctx.Err() != nil {
			p.Passed = 0
			break
		}
	}
	if err := group.Wait(); err != nil {
		return before, err
	}
	for _, f := range tenants {
		w.copier.lacking.Delete(f.identity())
		for _, kept := range f.Kept {
			w.copier.lacking.Delete(kept.identity())
		}
	}
	add(&p.RestoreTally, tally)
	return p, nil
}

func (o outcome) tally(f Found) (t api.RestoreTally) {
	switch {
	case storage.IsTemplate(f.Name) || storage.IsKey(f.Name) || f.Head.Deleted:
	case o == leftOut:
		return api.RestoreTally{LeftOut: 1, SomeLeftOut: []string{f.Name}}
	case o == keptAsIs:
		t.Tenants, t.SomeKept = 1, []string{f.Name}
	default:
		t.Tenants = 1
	}
	for _, file := range f.allFiles() {
		t.Bytes += file.Size
	}
	return t
}

// finish ends the copying, if this worker is the one to, and every share is done (B6).
func (w *round) finish(ctx context.Context) error {
	if !w.cfg.Mine(storage.RestorePrefix) {
		return nil
	}
	for share, done := range w.done {
		if !done {
			p, err := w.load(ctx, share)
			if w.done[share] = p.done(); !p.done() {
				return err
			}
		}
	}
	_, err := w.cfg.Records.Update(ctx, func(record *cluster.Record) error {
		record.EndCopying()
		return nil
	})
	return err
}
