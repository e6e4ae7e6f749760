package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/outbox"
)

// This file fetches what news doesn't bring a follower: heads and their files, and records that it has missed.

// Checkpoints, which can wait, get only some of the fetches.
const fetchesAtOnce, lazyAtOnce = 3 * namesAtOnce, namesAtOnce

var refetches = backoff.Policy{First: 500 * time.Millisecond, Last: 30 * time.Second}

// dispatch starts fetches while there is room. The caller has the mutex.
func (f *follower) dispatch(ctx context.Context) {
	for f.fetching < fetchesAtOnce && ctx.Err() == nil {
		name := f.begin(&f.urgent, f.run)
		if name == "" && f.fetching < lazyAtOnce {
			name = f.begin(&f.lazy, f.run)
		}
		if name == "" {
			return
		}
		f.fetching++
		run := f.run
		f.tasks.Go(func() { f.fetch(ctx, name, run) })
	}
}

// A haul is the result of a fetch. It has at most one of the first three.
type haul struct {
	entry *entry
	news  []outbox.Item
	gone  bool // the tenant that the place has. After an error, a namesake can't be read

	unchecked bool // after an error, the copy that stays isn't known to be whole
}

func (f *follower) fetch(ctx context.Context, name, run string) {
	var h haul
	var err error
	if isTemplate(name) {
		_, err = f.template(ctx, name, run)
	} else {
		h, err = f.fetchTenant(ctx, name, run)
	}
	ownFault := err != nil && f.blame(ctx, err) == nil

	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.dispatch(ctx)
	f.fetching--
	if c := f.copies[name]; api.CodeOf(err) == api.TenantNotFound {
		if err = errUnlisted; !c.exists() || c.ended {
			h.gone, err = true, nil
		} else {
			ownFault = c.round < f.allListed // or else the news of its deletion is on its way
		}
	}
	if h.gone {
		f.remove(name)
	} else if h.entry != nil {
		f.replace(*h.entry, f.round)
	}
	if err == nil {
		f.finish(name, h.news...)
		if h.entry != nil && !h.entry.Checked { // some of its history was out of reach
			idle := f.needs[name] == nil
			if f.want(name, wanting{whole: true}, time.Time{}); idle {
				f.fail(name, false)
				f.enqueueAfter(ctx, name, refetches.Last)
			}
		}
		return
	}
	if n := f.needs[name]; ownFault && h.unchecked && !n.urgent {
		n.urgent, n.since = true, time.Time{}
	}
	failures := f.fail(name, ownFault)
	if ownFault && failures == missedAfter {
		f.log.Error("a tenant can't be backed up, and will be tried again", "tenant", name, "error", err)
	} else if !ownFault && time.Since(f.complained) > progressEvery && !errors.Is(err, errUnlisted) {
		f.warn(ctx, "can't copy a tenant, and will try again", fmt.Errorf("%s: %w", name, err))
		f.complained = time.Now()
	}
	f.enqueueAfter(ctx, name, refetches.Pause(failures+1))
}

func (f *follower) enqueueAfter(ctx context.Context, name string, pause time.Duration) {
	f.tasks.Go(func() {
		ctxtime.Sleep(ctx, pause)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.enqueue(name) // for the next round
	})
}

func (f *follower) fetchTenant(ctx context.Context, name, run string) (haul, error) {
	f.mu.Lock()
	c := *f.copy(name)
	whole := f.needs[name].whole || !c.exists()
	f.mu.Unlock()
	path := "follow/" + namePath(name)
	if !whole {
		tail, err := get[api.StoredTail](ctx, f.cluster, fmt.Sprintf("%s?after=%d-%x", path, c.end.TXID, c.end.Sum))
		if err != nil {
			return haul{}, err
		}
		if tail.Continues {
			e, err := newEntry(record{Name: name, Head: tail.Head})
			c.extend(tail.Log)
			return haul{news: []outbox.Item{{Name: name, Head: e.head, End: c.end, Records: tail.Log}}}, err
		}
	}
	was, err := f.lookUp(ctx, name)
	if err == nil && !was.Checked {
		was.Files, err = was.filesIn(ctx, f.place)
	}
	if err != nil {
		return haul{}, placeError{err}
	}
	capture := f.newCapture(name, path, run, was)
	e, err := capture.complete(ctx)
	if err != nil {
		return haul{gone: capture.tenant != c.id, unchecked: !was.Checked}, err
	}
	if capture.gap != nil && e.Checked {
		f.mu.Lock()
		f.gaps[name] = true
		f.mu.Unlock()
	}
	return haul{entry: &e}, nil
}

// lookUp returns a tenant's head and files as the place has them, or will. It reads only the layer that has them.
func (f *follower) lookUp(ctx context.Context, name string) (entry, error) {
	f.mu.Lock()
	c := *f.copy(name)
	p, in := f.pending[name], f.stack.holding(c.batch)
	if p.Head == nil {
		p = f.unsent[name]
	}
	f.mu.Unlock()
	switch {
	case !c.exists():
		return entry{}, nil
	case p.Head != nil:
		return newEntry(p.record)
	}
	for p, err := range (&source{place: f.place}).layer(ctx, in, name) {
		if err != nil {
			if f.stacks(in) { // or else it has been merged, and may have been pruned
				f.resignIf(ctx, err)
			}
			return entry{}, err
		}
		if p.Name == name {
			return newEntry(p.record)
		}
		break
	}
	return entry{}, fmt.Errorf("%s %w: it lacks %s", in.key(0), errDamaged, name)
}

// sawTemplate takes news of a template. The caller has the mutex.
func (f *follower) sawTemplate(name string, head lease.Head) {
	if head.Exists() && !f.shelf.get(name).Checked {
		f.want(name, wanting{true, true}, f.proved)
	}
}
