package leaselist

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

// Releases up to 0.5.0 kept no lists, and a copy of a bucket may have them from another moment than its heads.
// So in each era one pass reads every head, and lists those that are open.

const (
	progressEvery = 30 * time.Second
	rootEvery     = time.Minute // between two looks at a root that is done
	maxUnread     = 100_000
)

// passes is what the worker that makes them remembers.
type passes struct {
	doneEra   string
	doneUntil time.Duration
	damage    tag
	damagedAt time.Duration
}

// readRoot takes a damaged one for missing.
func (ls *Lists) readRoot(ctx context.Context) (r root, etag string, err error) {
	if etag, err = load(ctx, ls.bucket, rootKey, &r); errors.Is(err, ErrDamaged) {
		return root{}, etag, nil
	}
	return r, etag, err
}

func (ls *Lists) trusts(r root) bool {
	return r.done && r.era == ls.Era()
}

// loadOrReset is load, but empties an object that is damaged. It first ends all trust in the lists, and fails any pass that is under way.
func (ls *Lists) loadOrReset(ctx context.Context, key string, into object) (etag string, err error) {
	if etag, err = load(ctx, ls.bucket, key, into); !errors.Is(err, ErrDamaged) {
		return etag, err
	}
	ls.Logger.Error("all heads must be read again", "error", err)
	if err := ls.bucket.Put(ctx, rootKey, encode(&root{tag: newTag(), damaged: true})); err != nil {
		return "", err
	}
	switch empty := into.(type) {
	case *lane:
		empty.tag = newTag()
	case *summary:
		empty.tag = newTag()
	}
	if etag, err = ls.swap(ctx, key, etag, into); errors.Is(err, ErrConflict) {
		return load(ctx, ls.bucket, key, into)
	}
	return etag, err
}

// complete makes the pass, or goes on with it, for as long as this worker is elected.
func (ls *Lists) complete(ctx context.Context, elected func() bool) error {
	era := ls.Era()
	if ls.doneEra == era && ls.Uptime() < ls.doneUntil {
		return nil
	}
	step, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	r, etag, err := ls.readRoot(step)
	if err != nil {
		return err
	}
	save := func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		r.tag = newTag()
		etag, err = ls.swap(ctx, rootKey, etag, &r)
		return err
	}
	if r.damaged { // names that were lost with it may be written for a term yet
		if ls.damage != r.tag {
			ls.damage, ls.damagedAt = r.tag, ls.Uptime()
		}
		if ls.Uptime()-ls.damagedAt < term+lateness {
			return nil
		}
	}
	if r.pass == 0 || r.era != era {
		r = root{pass: newTag(), era: era}
		if err := save(); err != nil { // first, so that any later distrust shows
			return err
		}
	}
	if r.done {
		ls.doneEra, ls.doneUntil = era, ls.Uptime()+rootEvery
		unread, err := ls.enrol(ctx, slices.Values(r.unread))
		if err == nil && len(unread) < len(r.unread) {
			r.unread = unread
			err = save()
		}
		return err
	}
	ls.incomplete.Set(1)
	defer ls.incomplete.Set(0)
	for !r.done && elected() {
		var failure error
		unread, err := ls.enrol(ctx, func(yield func(string) bool) {
			failure = ls.eachName(ctx, &r.after, progressEvery, yield)
		})
		if r.unread, r.done = append(r.unread, unread...), r.after == ""; len(r.unread) > maxUnread {
			err = fmt.Errorf("%d heads can't be read, among them that of %s", len(r.unread), r.unread[0])
		}
		if err := errors.Join(failure, err); err != nil {
			return err
		}
		if err := save(); err != nil {
			return err
		}
	}
	return nil
}

// eachName yields the names that follow one, to the end of the page in which the time runs out. It leaves after at the last of those, or "" at the end.
func (ls *Lists) eachName(ctx context.Context, after *string, within time.Duration, yield func(string) bool) error {
	for began, more := time.Now(), true; more; more = *after != "" && time.Since(began) < within {
		step, cancel := context.WithTimeout(ctx, callLimit)
		names, next, err := ls.bucket.Names(step, *after)
		if cancel(); err != nil {
			return err
		}
		for _, name := range names {
			if !yield(name) {
				return context.Canceled
			}
		}
		*after = next
	}
	return nil
}

// eachHead reads heads side by side, and stops at the first error. One visit runs at a time.
func (ls *Lists) eachHead(ctx context.Context, names iter.Seq[string], visit func(storage.Entry)) error {
	var mu sync.Mutex
	reading, readCtx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for name := range names {
		if readCtx.Err() != nil {
			break
		}
		reading.Go(func() error {
			ctx, cancel := context.WithTimeout(readCtx, callLimit)
			defer cancel()
			e, err := ls.bucket.Head(ctx, name)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				visit(e)
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// enrol puts those of the names that are open on their writers' lists, and returns those whose heads can't be read.
func (ls *Lists) enrol(ctx context.Context, names iter.Seq[string]) (unread []string, _ error) {
	open := map[string][]string{}
	if err := ls.eachHead(ctx, names, func(e storage.Entry) {
		if e.Unreadable {
			unread = append(unread, e.Name)
		} else if !e.Head.Cold() {
			open[e.Head.Members[0].Node] = append(open[e.Head.Members[0].Node], e.Name)
		}
	}); err != nil {
		return nil, err
	}
	return unread, parallel.Try(ctx, readsAtOnce/lanes, slices.Collect(maps.Keys(open)), func(ctx context.Context, writer string) error {
		return ls.add(ctx, writer, open[writer])
	})
}

// add lists names whose heads have been written already, unless the list has them. It won't drop those without a look at their heads.
func (ls *Lists) add(ctx context.Context, worker string, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callLimit)
	defer cancel()
	l := newList(ls, worker)
	if err := l.open(ctx); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var b *batch
	for _, name := range names {
		if l.entries[name] == nil {
			b = l.enlist(name, l.entry(name), true)
		}
	}
	if l.dispatch(); b == nil {
		return nil
	}
	return l.await(ctx, b)
}
