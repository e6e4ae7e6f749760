package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/feed/outbox"
)

// This file fetches what news doesn't bring a follower: heads and their files, and records that it has missed.

const (
	// Checkpoints, which can wait, get only some of the fetches.
	fetchesAtOnce, lazyAtOnce = 3 * namesAtOnce, namesAtOnce
	// Fetches that have failed before have room of their own, so that they hold up no others.
	refetchesAtOnce = 2 * namesAtOnce
)

var (
	refetches = backoff.Policy{First: 500 * time.Millisecond, Last: 30 * time.Second}
	// firstPatience is how long a fetch waits for its tenant's head and log. Each that runs out has four times as long at its next try.
	firstPatience = 3 * time.Second
)

var errSlow = errors.New("the cluster is slow to give it")

// dispatch starts fetches while there is room. The caller has the mutex.
func (f *follower) dispatch(ctx context.Context) {
	start := func(queue *[]string, running *int, room int) bool {
		if *running >= room || ctx.Err() != nil {
			return false
		}
		name, run := f.begin(queue, f.run), f.run
		if name != "" {
			*running++
			f.tasks.Go(func() { f.fetch(ctx, name, run, running) })
		}
		return name != ""
	}
	// Doubts come by the thousand, and mostly about tenants that wait. So the other urgent fetches have every second turn.
	for more := true; more; {
		first, second := &f.urgent, &f.doubts
		if f.doubtsNext {
			first, second = second, first
		}
		if more = start(first, &f.fetching, fetchesAtOnce); more {
			f.doubtsNext = !f.doubtsNext
		}
		more = more || start(second, &f.fetching, fetchesAtOnce) || start(&f.lazy, &f.fetching, lazyAtOnce) || start(&f.failed, &f.refetching, refetchesAtOnce)
	}
}

// tail asks for a tenant's head and log. If the cluster has been refusing when patience ends, that is the error.
func (f *follower) tail(ctx context.Context, path string, patience time.Duration) (api.StoredTail, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSlow)
	defer cancel()
	tail, err := get[api.StoredTail](ctx, f.cluster, path)
	if err != nil && ctx.Err() != nil && api.CodeOf(err) == "" {
		err = context.Cause(ctx)
	}
	return tail, err
}

// A fetchResult is the result of a fetch. It has at most one of the first three.
type fetchResult struct {
	entry *entry
	news  []outbox.Item
	gone  bool // the tenant that the place has. After an error, a namesake can't be read

	last      entry // the tenant that the place has, as it was deleted, if that is later
	owed      debt  // or else this, if that couldn't be read
	unchecked bool  // after an error, the copy that stays isn't known to be whole
}

func (f *follower) fetch(ctx context.Context, name, run string, running *int) {
	var h fetchResult
	var err error
	switch {
	case storage.IsTemplate(name):
		err = f.fetchTemplate(ctx, name, run)
	case isDebt(name):
		err = f.pay(ctx, debt(name), run)
	default:
		h, err = f.fetchWithLast(ctx, name, run)
	}
	ownFault := err != nil && f.blame(ctx, err) == nil

	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.dispatch(ctx)
	*running--
	if c := f.copies[name]; c.exists() && h.showsDeletion(c.id, err) {
		f.deletions = append(f.deletions, deletion{round: f.round, take: func() { f.take(ctx, name, h, err, ownFault) }})
		return
	}
	f.take(ctx, name, h, err, ownFault)
}

// showsDeletion says whether a fetch, which may have failed, has found the place's tenant gone.
func (h fetchResult) showsDeletion(of lease.TenantID, failure error) bool {
	return h.gone || api.CodeOf(failure) == api.TenantNotFound || h.entry != nil && h.entry.head.Tenant != of
}

// take ends a fetch. The caller has the mutex.
func (f *follower) take(ctx context.Context, name string, h fetchResult, err error, ownFault bool) {
	if n := f.needs[name]; errors.Is(err, errSlow) {
		ownFault = ownFault && n.slow > 0 // a failover takes longer than the first patience
		n.slow = min(n.slow+1, 4)
	}
	if c := f.copies[name]; api.CodeOf(err) == api.TenantNotFound {
		if err = errUnlisted; !c.exists() || c.ended {
			h.gone, err = true, nil
		} else {
			ownFault = c.round < f.allListed // or else the news of its deletion is on its way
		}
	}
	if leaves := h.gone || h.entry != nil; leaves && h.last.Name != "" {
		f.replace(h.last, f.round)
	} else if leaves && h.owed != "" {
		f.log.Error("a tenant can't be backed up, and will be tried again", "tenant", name, "error", errLastUnread)
		f.owe(h.owed, f.needs[name].since)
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
			if f.want(name, backlog{whole: true}, time.Time{}); idle {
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

// fetchWithLast also fetches the last commits of the place's tenant, if that turns out to be deleted.
func (f *follower) fetchWithLast(ctx context.Context, name, run string) (fetchResult, error) {
	h, failure := f.fetchTenant(ctx, name, run)
	f.mu.Lock()
	c := *f.copy(name)
	f.mu.Unlock()
	if !c.exists() || !h.showsDeletion(c.id, failure) {
		return h, failure
	}
	was, err := f.lookUp(ctx, name)
	if err == nil {
		h.last, err = f.lastOf(ctx, debtOf(was), was, c.end, run)
	}
	if errors.Is(err, errLastUnread) {
		h.owed = debtOf(was)
	} else if err != nil {
		return fetchResult{}, placeError{err}
	}
	return h, failure
}

func (f *follower) fetchTenant(ctx context.Context, name, run string) (fetchResult, error) {
	f.mu.Lock()
	c := *f.copy(name)
	whole, patience := f.needs[name].whole || !c.exists(), firstPatience<<(2*f.needs[name].slow)
	f.mu.Unlock()
	path := "follow/" + namePath(name)
	if !whole {
		tail, err := f.tail(ctx, fmt.Sprintf("%s?after=%d-%x", path, c.end.TXID, c.end.Sum), patience)
		if err != nil {
			return fetchResult{}, err
		}
		if tail.Continues {
			e, err := newEntry(row{Name: name, Head: tail.Head})
			c.extend(tail.Log)
			return fetchResult{news: []outbox.Item{{Name: name, Head: e.head, End: c.end, Records: tail.Log}}}, err
		}
	}
	was, err := f.lookUp(ctx, name)
	if err == nil && !was.Checked {
		was.Files, err = was.filesIn(ctx, f.place)
	}
	if err != nil {
		return fetchResult{}, placeError{err}
	}
	capture := f.newCapture(name, run, was, func(ctx context.Context) (api.StoredTail, error) { return f.tail(ctx, path, patience) })
	e, err := capture.complete(ctx)
	if err != nil {
		return fetchResult{gone: capture.tenant != c.id, unchecked: !was.Checked}, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if capture.gap != nil {
		f.gaps[name] = true
	} else if !was.Checked { // so all its history has just passed
		delete(f.gaps, name)
	}
	return fetchResult{entry: &e}, nil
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
		return newEntry(p.row)
	}
	for p, err := range (&source{place: f.place}).layer(ctx, in, name) {
		if err != nil {
			if f.stacks(in) { // or else it has been merged, and may have been pruned
				f.resignIf(ctx, err)
			}
			return entry{}, err
		}
		if p.Name == name {
			return newEntry(p.row)
		}
		break
	}
	return entry{}, fmt.Errorf("%s %w: it lacks %s", in.key(0), errDamaged, name)
}

// sawTemplate takes news of a template. The caller has the mutex.
func (f *follower) sawTemplate(name string, head lease.Head) {
	if e := f.templates.get(name); head.Exists() && (!e.Checked || e.head.Tenant != head.Tenant) {
		f.newTemplates[name] = head.Tenant
		f.want(name, backlog{true, true}, f.proved)
	}
}

// fetchTemplate copies all templates as a pass does, unless another fetch has brought that one.
func (f *follower) fetchTemplate(ctx context.Context, name, run string) error {
	f.templates.scanning.Lock()
	defer f.templates.scanning.Unlock()
	f.mu.Lock()
	id, seen := f.newTemplates[name]
	f.mu.Unlock()
	if e := f.templates.get(name); e.Checked && (!seen || e.head.Tenant == id) {
		return nil
	}
	if missed, err := f.scanTemplates(ctx, run); err != nil || !slices.Contains(missed, name) {
		return err
	}
	return errors.New(name + " can't be read")
}
