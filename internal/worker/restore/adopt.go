package restore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
)

// adoptionsAtOnce bounds the tenants whose last records are in memory.
const adoptionsAtOnce = 256

var rivalPolls = backoff.Policy{First: 5 * time.Millisecond, Last: 200 * time.Millisecond}

// errAdopted means that a claim has found a rival's head.
var errAdopted = errors.New("the name has a head")

// cold returns the name's head in the new cluster.
func (f Found) cold(n lease.Number, content lease.Content) lease.Head {
	return lease.Head{Version: lease.Version{Lease: n, Seq: 1}, Tenant: f.Head.Tenant, Born: f.Head.Born, Sum: f.Head.Sum, Content: content}
}

// adopt gives a name of the backup a head in storage, unless it has one, and returns the head. It copies no file.
func (r *Restorer) adopt(ctx context.Context, from *source, f Found) (storage.Entry, error) {
	return share(ctx, &r.flights, f.Name, func(ctx context.Context) (storage.Entry, error) {
		if storage.IsTemplate(f.Name) { // it has no records, and the tenants that have the turns may be waiting for it
			return r.contend(ctx, from, f)
		}
		waiting, cancel := context.WithTimeout(ctx, timing.Hold) // or they would pile up while the place is away
		defer cancel()
		if err := r.adoptions.Acquire(waiting, 1); err != nil {
			return storage.Entry{}, unread(err)
		}
		defer r.adoptions.Release(1)
		if err := r.adoptTemplate(ctx, from, f); err != nil {
			return storage.Entry{}, err
		}
		if err := r.adoptKept(ctx, from, f); err != nil {
			return storage.Entry{}, err
		}
		return r.contend(ctx, from, f)
	})
}

// adoptTemplate comes before the adoption of a tenant, so that its template stays with it even if that is given up later (B3).
func (r *Restorer) adoptTemplate(ctx context.Context, from *source, f Found) error {
	name := f.manifest().Template.Name
	if _, adopted := r.templates.Load(name); adopted || name == "" || from.leavesOut(f) {
		return nil
	}
	switch state, err := r.Read(ctx, name); {
	case errors.Is(err, ErrDamaged): // the tenant's own pages can still be served
	case err != nil:
		return err
	case state.Head.Deleted:
		return fmt.Errorf("%w: %s has been given up", ErrDamaged, name)
	case storage.Settles(ctx, r.Storage, name, state):
		r.templates.Store(name, true)
	}
	return nil
}

// adoptKept makes the records of a name's deleted tenants. It comes before the name's head, so whoever has read that finds them all.
func (r *Restorer) adoptKept(ctx context.Context, from *source, f Found) error {
	for _, k := range f.Kept {
		if err := r.adoptTemplate(ctx, from, k); err != nil && !errors.Is(err, ErrDamaged) { // its copying reports that
			return err
		}
		t := deleted.Tenant{Name: k.Name, Head: k.Head, At: k.Deletion.At, OnlyTags: k.Deletion.OnlyTags, Revived: k.Deletion.Revived}
		if err := deleted.Restore(ctx, r.Storage, t, k.Deletion.Before, !from.leavesOut(k)); err != nil {
			return err
		}
	}
	return nil
}

// tombstone returns the head of a name whose live tenant is none, or is left out. The janitor removes whatever was copied of that.
func (f Found) tombstone() lease.Head {
	head := lease.Head{Deleted: true, Content: lease.Content{SweepAt: 1}}
	if len(f.Kept) > 0 {
		last := f.Kept[len(f.Kept)-1].Head
		head.Tenant, head.Born, head.Size = last.Tenant, last.Born, max(last.Size, 1) // it is no purge's
	}
	return head
}

// contend leaves the work to a rival that has claimed the name. Each is given twice as long as the last, so that a slow one gets through.
func (r *Restorer) contend(ctx context.Context, from *source, f Found) (storage.Entry, error) {
	floor := f.floor()
	rival, turnEnds := floor, time.Time{}
	for range rivalPolls.Tries(ctx) {
		state, err := r.Storage.Read(ctx, f.Name)
		switch {
		case err != nil || !state.Head.Cold():
			return storage.Entry{Name: f.Name, Head: state.Head, Doubt: storage.Contested}, err
		case state.Admits(state.Head.Lease) && storage.Settles(ctx, r.Storage, f.Name, state):
			return storage.Entry{Name: f.Name, Head: state.Head}, nil
		case state.Promised > rival:
			rival, turnEnds = state.Promised, time.Now().Add(timing.RivalTurn<<min(state.Promised-floor, 6))
		}
		if time.Now().Before(turnEnds) {
			continue
		}
		if head, err := r.publishFirst(ctx, from, f, rival+1); !errors.Is(err, storage.ErrStale) {
			return storage.Entry{Name: f.Name, Head: head}, err
		}
	}
	return storage.Entry{}, ctx.Err()
}

// publishFirst settles a head under the lease n. That is the backup's only if the claim finds no other (B3).
// It claims as late as it can, since rivals wait from then on.
func (r *Restorer) publishFirst(ctx context.Context, from *source, f Found, n lease.Number) (head lease.Head, err error) {
	var found lease.Head
	claim := sync.OnceValues(func() (_ lease.Number, err error) {
		if found, err = r.Storage.Claim(ctx, f.Name, n); err == nil && found.Lease != 0 {
			err = errAdopted
		}
		return n, err
	})
	if from.leavesOut(f) || f.Head.Deleted {
		head = f.tombstone()
	} else {
		head.Content, err = r.cfg.Revive(ctx, f, claim)
		head = f.cold(n, head.Content)
	}
	if err == nil {
		_, err = claim()
	}
	switch {
	case !found.Cold():
		return found, storage.ErrStale
	case errors.Is(err, errAdopted):
		head = found
	case err != nil:
		return head, err
	}
	head.Version = lease.Version{Lease: n, Seq: 1}
	return head, r.Publish(ctx, f.Name, head)
}
