package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// Enrolments are all in the first group of stores, and a later group can be restored by itself. So a worker's
// mark also has a landmark for each later group: the last new head that it published there.

// grouped is storage whose parts can go back separately.
type grouped interface {
	// GroupOf goes by the map that ReadMap, or any other call, last found.
	GroupOf(name string) int
	ReadMap(context.Context) error
	// MapVersion changes whenever that map does.
	MapVersion() uint64
}

// holdable is storage that looks for the newest landmark as part of a call, which saves the calls of [Binding.prove].
type holdable interface {
	Holding(*olddisk.Landmarks) storage.Storage
}

// oneGroup describes S3.
type oneGroup struct{}

func (oneGroup) GroupOf(string) int            { return 0 }
func (oneGroup) MapVersion() uint64            { return 0 }
func (oneGroup) ReadMap(context.Context) error { return nil }

// landmarks holds storage to [olddisk.Landmarks].
type landmarks struct {
	*olddisk.Landmarks
	grouped
	proofs sync.Map // of *rounds, by group
}

// marking is storage that leaves landmarks.
type marking struct {
	storage.Storage
	binding *Binding
}

// Read, where that takes another call, proves only that a head is missing. One that is there is a mere hint (S3).
func (m marking) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := m.Storage.Read(ctx, name, opts...)
	if _, held := m.binding.storage.(holdable); err == nil && !held && !state.Head.Exists() {
		err = m.binding.recheck(ctx, m.binding.prove(ctx, name))
	}
	return state, err
}

func (m marking) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if slices.Contains(opts, storage.Settling) {
		return m.Storage.Publish(ctx, name, head, opts...)
	}
	return m.binding.leave(ctx, olddisk.Landmark{Name: name, Version: head.Version}, func() error { return m.Storage.Publish(ctx, name, head, opts...) })
}

func (m marking) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	return m.binding.leave(ctx, olddisk.Landmark{Name: name, Version: head.Version}, func() error { return m.Storage.Reopen(ctx, name, cold, head) })
}

// leave publishes a new head, and keeps it as a landmark.
func (b *Binding) leave(ctx context.Context, head olddisk.Landmark, publish func() error) error {
	began := b.node.peers.Now()
	if err := publish(); err != nil {
		b.frontier.tried.Put(head, struct{}{})
		return err
	}
	group := b.landmarks.GroupOf(head.Name)
	if group > 0 {
		b.landmarks.Leave(head, began)
	}
	b.frontier.add(head, group, began, b.node.peers.Now())
	var keeping sync.WaitGroup
	if lease.ValidName(strings.TrimPrefix(head.Name, storage.TemplatePrefix)) {
		keeping.Go(func() { b.frontier.lodging.await(ctx) })
	}
	b.frontier.await(ctx)
	keeping.Wait()
	return nil
}

// groupOf takes a listing to be of the first group, since it may need no other.
func (l *landmarks) groupOf(name string) int { return l.GroupOf(cmp.Or(name, storage.IdentityName)) }

func (l *landmarks) trustsGroupOf(one olddisk.Landmark) bool {
	return len(l.Before(l.groupOf(one.Name))) == 0
}

// borrow returns other workers' landmarks, but none of a group that has enough in doubt already.
func (l *landmarks) borrow(from []mark) (these []olddisk.Landmark) {
	for _, m := range from {
		for _, one := range m.Landmarks {
			if l.HasRoom(one) {
				these = append(these, one)
			}
		}
	}
	return these
}

// seek looks for landmarks, and leaves in doubt those that it doesn't find.
func (b *Binding) seek(ctx context.Context, these []olddisk.Landmark) error {
	if len(these) == 0 {
		return nil
	}
	errs := make([]error, len(these))
	var seeking sync.WaitGroup
	for i, one := range these {
		seeking.Go(func() { errs[i] = b.find(ctx, one) })
	}
	seeking.Wait()
	for i, one := range these {
		if errs[i] == nil {
			b.landmarks.Found(one)
		} else {
			b.landmarks.Doubt(one)
		}
	}
	return gravest(errs)
}

// find makes one read for all the calls that wait, since a group may be in doubt only for being overloaded.
// A read that was already under way may have been lost in an outage that is now over, so a call that has time left waits for a second.
func (b *Binding) find(ctx context.Context, one olddisk.Landmark) (err error) {
	for range 2 {
		select {
		case result := <-b.checks.DoChan(fmt.Sprint(one), func() (any, error) {
			ctx, cancel := context.WithTimeout(b.node.ctx, timing.StorageCall)
			defer cancel()
			return nil, b.read(ctx, one)
		}):
			if err = result.Err; !result.Shared || !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		case <-ctx.Done():
			return unanswered(ctx)
		}
	}
	return err
}

func unanswered(ctx context.Context) error {
	return fmt.Errorf("storage gave no answer about how far it has got: %w", ctx.Err())
}

func (b *Binding) read(ctx context.Context, one olddisk.Landmark) error {
	state, err := b.storage.Read(ctx, one.Name)
	if err == nil && one.Exposes(state.Head) {
		return oldCopy(one)
	}
	return err
}

// seekBriefly fails only if a group is old. One that is down must hold up no other.
func (b *Binding) seekBriefly(ctx context.Context, these []olddisk.Landmark) error {
	ctx, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	if wrong, old := errors.AsType[*wrongStorage](b.seek(ctx, these)); old {
		return wrong
	}
	return nil
}

// checkGroups is the part of a check that is about later groups.
func (b *Binding) checkGroups() error {
	ctx, cancel := context.WithTimeout(b.node.ctx, readTimeout)
	defer cancel()
	doubted := b.landmarks.InDoubt()
	if len(doubted) == 0 {
		return nil
	}
	if err := b.landmarks.ReadMap(ctx); err != nil {
		return err
	}
	return b.seekBriefly(ctx, doubted)
}
