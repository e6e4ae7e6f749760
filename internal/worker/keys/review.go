package keys

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

// This file decides which keys stay in memory.

const (
	reviewEvery = 2 * time.Second
	// checkEvery is how often a master key that is in use is tried. A check takes up to three calls' time, so a denial closes its tenants within a minute.
	checkEvery = 20 * time.Second
	// keepFor is how long a key that nothing needs stays.
	keepFor = 20 * time.Second
	// rereadEvery is how often the record of an open tenant's key is read, in case storage has damaged or lost it.
	rereadEvery = 5 * time.Minute

	checksAtOnce = 256
)

// Users are the parts of a worker that need keys.
type Users struct {
	// InUse returns the keys of the databases that are open.
	InUse func() map[crypt.KeyID]bool
	// Holds says whether this worker has a replica of a tenant, and so may have to take it over.
	Holds func(tenant string) bool
	// Withdrawn hears that keys have been withdrawn.
	Withdrawn func()
}

// Run reviews the keys until ctx ends, and at once when news has a value.
func (r *Ring) Run(ctx context.Context, users Users, news <-chan struct{}) {
	for tick := time.Tick(reviewEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		case <-news:
		}
		r.Review(ctx, users, time.Now())
	}
}

// Review drops the keys that nothing needs, and withdraws those that have been shredded or are denied. One runs at a time.
func (r *Ring) Review(ctx context.Context, users Users, now time.Time) {
	r.mu.Lock()
	maps.DeleteFunc(r.failures, func(_ crypt.KeyID, f failure) bool { return now.Sub(f.until) > time.Minute })
	all := slices.Collect(maps.Values(r.held))
	r.mu.Unlock()
	if len(all) == 0 {
		clear(r.checked)
		return
	}
	defer users.Withdrawn()
	inUse := users.InUse()
	all = slices.DeleteFunc(all, func(h *held) bool {
		if h.used.Swap(false) || inUse[h.key.ID()] {
			h.usedAt = now
		}
		return now.Sub(h.usedAt) >= keepFor && !users.Holds(r.recordOf(h).TenantName()) && r.drop(h)
	})
	r.reread(ctx, slices.Concat(r.changed(all), longUnread(all, inUse, now)))
	byFate, due := map[fate][]*held{}, map[fate]bool{}
	for _, h := range all {
		if h.key.Withdrawn() != nil {
			continue
		}
		m := fateOf(r.recordOf(h))
		byFate[m] = append(byFate[m], h)
		if h.usedAt.After(r.checked[m]) && now.Sub(r.checked[m]) >= checkEvery {
			due[m] = true
		}
	}
	maps.DeleteFunc(r.checked, func(m fate, _ time.Time) bool { return byFate[m] == nil })
	var mu sync.Mutex
	_ = parallel.Each(checksAtOnce, slices.Collect(maps.Keys(due)), func(m fate) error {
		if r.check(ctx, byFate[m], inUse) {
			mu.Lock()
			defer mu.Unlock()
			r.checked[m] = now
		}
		return nil
	})
}

func (r *Ring) recordOf(h *held) Record {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return h.record
}

// drop spares a key that has just been asked for, since a database may be about to open with it.
func (r *Ring) drop(h *held) (dropped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if dropped = !h.used.Load(); dropped {
		delete(r.held, h.key.ID())
	}
	return dropped
}

// withdrawKey is only for an entry that is in the ring, or has been withdrawn. Only a review takes one out.
func (r *Ring) withdrawKey(h *held, why error) {
	if h.key.Withdrawn() != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h.key.Withdraw(keyError{why})
	r.withdraw.Inc()
	delete(r.held, h.key.ID())
	r.failures[h.key.ID()] = failure{why, time.Now().Add(errorLasts)}
}

// longUnread returns some keys in use whose records are due to be read, and takes them for read.
func longUnread(all []*held, inUse map[crypt.KeyID]bool, now time.Time) (due []*held) {
	for _, h := range all {
		if h.readAt.IsZero() {
			h.readAt = now
		} else if inUse[h.key.ID()] && now.Sub(h.readAt) >= rereadEvery && len(due) < checksAtOnce {
			h.readAt, due = now, append(due, h)
		}
	}
	return due
}

// changed returns the keys whose records are behind the cluster's changes. One that can't be read now comes again at the next review.
func (r *Ring) changed(all []*held) (stale []*held) {
	changes := r.cfg.Records.Current().KeyNews()
	wentBack := changes.Era != r.era
	r.era = changes.Era
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, h := range all {
		if wentBack {
			h.changes = math.MaxUint64 // since which nothing is known
		}
		if h.changes == changes.Count {
			continue
		}
		if names, known := changes.Since(h.changes); !known || slices.Contains(names, h.record.TenantName()) {
			stale = append(stale, h)
		} else {
			h.changes = changes.Count
		}
	}
	return stale
}

// reread leaves the records that it can't read as they are. It withdraws the keys that are shredded, or whose records are damaged.
func (r *Ring) reread(ctx context.Context, some []*held) {
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	changes := r.changes()
	_ = parallel.Each(checksAtOnce, some, func(h *held) error {
		was := r.recordOf(h)
		record, err := r.readAgain(ctx, was)
		if errors.Is(err, storage.ErrDamaged) || record.Damage != nil {
			r.withdrawKey(h, api.Errorf(api.KeyDenied, "the wrapped key of %s is damaged, so restore the tenant from a backup: %v", was.TenantName(), err))
		}
		if err != nil {
			return err
		}
		if record.Shredded {
			r.withdrawKey(h, record.ShreddedError())
			return nil
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if bytes.Equal(record.Wrapped, h.record.Wrapped) {
			record.By = h.record.By
		} else if record.At.Equal(h.record.At) { // no change did that
			h.suspect = true
		}
		h.record, h.changes = record, changes
		return nil
	})
}

// readAgain waits for a change that has begun, since its [Warning] may be all that is heard of it.
// If storage has lost the record, it stores it again: the tenant may be committing what nothing else would open.
func (r *Ring) readAgain(ctx context.Context, was Record) (Record, error) {
	state, err := r.cfg.Storage.Read(ctx, was.Name)
	head := state.Head
	switch {
	case err != nil:
	case head.Lease == 0:
		head, err = storage.Update(ctx, r.cfg.Storage, was.Name, func(_ lease.Number, found lease.Head) (lease.Head, error) {
			if found.Lease != 0 {
				return found, nil
			}
			return was.Head(), nil
		})
		if err == nil {
			_, err = r.keepUp(ctx, was, nil)
		}
	case state.Promised > head.Lease:
		head, err = storage.SettledHead(ctx, r.cfg.Storage, was.Name)
	}
	if err != nil {
		return was, err
	}
	return Parse(was.Name, head)
}
