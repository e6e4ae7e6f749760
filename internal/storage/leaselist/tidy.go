package leaselist

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"paddock/internal/base/parallel"
)

// This file moves names from the lanes to the summary, and off the list.

func (l *list) readSummary(ctx context.Context) error {
	var found summary
	etag, err := l.loadOrReset(ctx, summaryFolder+l.worker, &found)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inherit(found.names)
	found.names = nil
	l.summary, l.etag = found, etag
	return nil
}

// writeSummary stores all the entries, and renews their terms.
func (l *list) writeSummary(ctx context.Context) error {
	for {
		err := l.trySummary(ctx)
		if !errors.Is(err, ErrConflict) {
			return err
		}
		if err := l.readSummary(ctx); err != nil {
			return err
		}
	}
}

func (l *list) trySummary(ctx context.Context) error {
	began := l.Uptime()
	l.mu.Lock()
	next, dropped := summary{tag: newTag(), last: l.summary.last}, slices.Clone(l.dropping)
	entries := maps.Clone(l.entries)
	var serials [lanes]uint64
	for i, s := range l.lanes {
		next.covers[i], serials[i] = s.tag, s.serial
	}
	l.mu.Unlock()
	next.names = slices.Collect(maps.Keys(entries))

	if last := next.last; last.tag == 0 {
		next.last = drop{tag: newTag(), names: dropped}
	} else if len(dropped) > 0 {
		l.writes.Inc()
		if err := l.bucket.Put(ctx, dropKey(l.worker, last.number), encode(&last)); err != nil { // the same bytes, whoever writes them
			return err
		}
		next.last = drop{last.number + 1, newTag(), last.tag, dropped}
	}
	etag, err := l.swap(ctx, summaryFolder+l.worker, l.etag, &next)
	if err != nil {
		return err
	}
	next.names = nil
	l.summary, l.etag = next, etag

	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropping, l.summedAt = l.dropping[len(dropped):], began
	for _, e := range entries {
		e.until = max(e.until, began+term)
	}
	for i, s := range l.lanes {
		maps.DeleteFunc(s.names, func(_ string, serial uint64) bool { return serial <= serials[i] })
	}
	return nil
}

// idle says whether a name could leave the list, unless its head names this worker as the writer.
func (l *list) idle(e *entry, now time.Duration, closing bool) bool {
	return e.writing == 0 && e.inFlight == nil && e.held != l.epoch && now >= e.stays && (closing || now >= e.lingers)
}

// tidyIfDue writes nothing for a worker that has no replicas, and changes nothing.
func (l *list) tidyIfDue(ctx context.Context) error {
	opening, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	if err := l.open(opening); err != nil {
		return err
	}
	l.mu.Lock()
	now, inLanes, idle := l.Uptime(), 0, 0
	for _, s := range l.lanes {
		inLanes += len(s.names)
	}
	late := now-l.summedAt >= tidyEvery
	if late || inLanes >= maxInLanes {
		for _, e := range l.entries {
			if l.idle(e, now, false) {
				idle++
			}
		}
	}
	l.mu.Unlock()
	switch {
	case l.unsure.Swap(false):
		err := l.summarize(ctx, func() bool { return true })
		l.unsure.CompareAndSwap(false, err != nil)
		return err
	case late || idle >= maxDroppable:
		return l.tidy(ctx, false)
	case inLanes >= maxInLanes:
		return l.summarize(ctx, func() bool { return true })
	}
	return nil
}

// tidy drops the names that may go, and renews the others if the worker has replicas.
func (l *list) tidy(ctx context.Context, closing bool) error {
	if !l.isOpen() {
		return nil
	}
	type look struct {
		name       string
		entry      *entry
		uses       uint64
		needs, out bool // a read of the head; and the verdict
	}
	var looks []*look
	var holds bool
	l.mu.Lock()
	now := l.Uptime()
	for name, e := range l.entries {
		if holds = holds || e.held == l.epoch; l.idle(e, now, closing) {
			looks = append(looks, &look{name, e, e.uses, !e.cold, e.cold})
		}
	}
	l.summedAt = now // so that a failure rests too
	l.mu.Unlock()

	reading, cancel := context.WithTimeout(ctx, tidyEvery/2)
	if deadline, ok := ctx.Deadline(); ok { // leave time to store what it has found
		cancel()
		reading, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	defer cancel()
	unread := parallel.Try(reading, readsAtOnce/4, looks, func(ctx context.Context, k *look) error {
		if !k.needs || ctx.Err() != nil {
			return ctx.Err()
		}
		e, err := l.bucket.Head(ctx, k.name)
		k.out = err == nil && !e.Unreadable && e.Head.Rank(l.worker) != 0
		return err
	})
	return errors.Join(unread, l.summarize(ctx, func() bool {
		changed := holds || len(l.dropping) > 0
		for _, k := range looks {
			if e := l.entries[k.name]; k.out && e == k.entry && e.uses == k.uses && l.idle(e, now, closing) {
				if delete(l.entries, k.name); e.wrote {
					l.dropping = append(l.dropping, k.name)
				}
				changed = true
			}
		}
		return changed
	}))
}

// summarize writes a summary if change, which has the list's lock, says so.
func (l *list) summarize(ctx context.Context, change func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	unlock, err := l.lockSummary(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	l.mu.Lock()
	changed := change()
	l.mu.Unlock()
	if !changed {
		return nil
	}
	return l.writeSummary(ctx)
}

// tidyOthers does for the workers that aren't running what their next starts would.
func (ls *Lists) tidyOthers(ctx context.Context, running func(string) bool) error {
	workers, err := ls.workers(ctx)
	for _, worker := range workers {
		if worker == ls.Worker {
			continue
		}
		if !running(worker) {
			l := ls.of(worker)
			if err = errors.Join(err, l.tidyIfDue(ctx)); l.size() > 0 {
				continue
			}
		}
		ls.others.Delete(worker) // so that it is read afresh
	}
	return err
}

func (l *list) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.entries) + len(l.dropping)
}
