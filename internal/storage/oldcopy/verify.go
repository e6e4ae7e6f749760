package oldcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

// This file looks for marks in storage. Only a head that is behind its mark makes storage wrong: no answer proves nothing.

const (
	// proofTimeout only frees what a lost read would hold. A call waits as long as its caller does.
	proofTimeout = 30 * time.Second
	// Calls share a read while so many are under way, but those may be lost, so none waits long for them.
	proofsAtOnce = 4
	roundWait    = 25 * time.Millisecond
)

// read returns a [*WrongStorage] if storage lacks the mark.
func (g *Guard) read(ctx context.Context, m watermark.Mark) error {
	state, err := g.cfg.Storage.Read(ctx, m.Name)
	if err == nil && m.Exposes(state.Head) {
		return lacks(m)
	}
	return err
}

// find makes one read for all the calls that wait, since a group may be in doubt only for being overloaded.
// A read that was already under way may have been lost in an outage that is now over, so a call that has time left waits for a second.
func (g *Guard) find(ctx context.Context, m watermark.Mark) (err error) {
	for range 2 {
		select {
		case result := <-g.flights.DoChan(fmt.Sprint(m), func() (any, error) {
			ctx, cancel := context.WithTimeout(g.ctx, timing.StorageCall)
			defer cancel()
			return nil, g.read(ctx, m)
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

// proof returns the first of the errors that proves storage wrong, or nil.
func proof(errs ...error) error {
	if wrong, old := errors.AsType[*WrongStorage](errors.Join(errs...)); old {
		return wrong
	}
	return nil
}

// gravest returns a proof, or else the first error.
func gravest(errs ...error) error { return cmp.Or(proof(errs...), cmp.Or(errs...)) }

// seek looks for marks, and leaves in doubt those that it doesn't find.
func (g *Guard) seek(ctx context.Context, these []watermark.Mark) error {
	if len(these) == 0 {
		return nil
	}
	errs := parallel.Map(these, func(m watermark.Mark) error { return g.find(ctx, m) })
	for i, m := range these {
		if errs[i] == nil {
			g.marks.Found(m)
		} else {
			g.marks.Doubt(m)
		}
	}
	return gravest(errs...)
}

// seekBriefly fails only if a group is old. One that is down must hold up no other.
func (g *Guard) seekBriefly(ctx context.Context, these []watermark.Mark) error {
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	return proof(g.seek(ctx, these))
}

// enrolments are the marks in the first group that every check looks for: this worker's, and any other's that storage has fallen short of.
type enrolments struct {
	mu       sync.Mutex
	byWorker map[string]lease.Version
}

func (e *enrolments) all() map[string]lease.Version {
	e.mu.Lock()
	defer e.mu.Unlock()
	return maps.Clone(e.byWorker)
}

func (e *enrolments) keep(worker string, version lease.Version) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.byWorker[worker] = version
}

func (g *Guard) markOf(worker string, version lease.Version) watermark.Mark {
	return watermark.Mark{Name: g.cfg.Cluster.Enrolment(worker), Version: version}
}

// checkEnrolments holds the first group to its newest mark, and to versions of workers' enrolments that were known before the call.
// It returns this worker's, if that is among them.
func (g *Guard) checkEnrolments(ctx context.Context, versions map[string]lease.Version) (own lease.Head, _ error) {
	newest := make(chan error, 1)
	go func() { newest <- g.prove(ctx, storage.IdentityName) }()
	errs := parallel.Map(slices.Collect(maps.Keys(versions)), func(worker string) error {
		m := g.markOf(worker, versions[worker])
		state, err := g.cfg.Storage.Read(ctx, m.Name)
		switch self := worker == g.cfg.Worker; {
		case err != nil:
			return err
		case m.Exposes(state.Head):
			if !self {
				g.enrolments.keep(worker, m.Version)
			}
			return &WrongStorage{fmt.Sprintf("the storage is an old copy: the worker %s has seen it in a later state", worker), m}
		case self:
			own = state.Head
		}
		return nil
	})
	return own, gravest(append(errs, <-newest)...)
}

// prove has a name's group show its newest mark, to a read that begins after the call.
func (g *Guard) prove(ctx context.Context, name string) error {
	group := g.groupOf(name)
	proofs, _ := g.proofs.LoadOrStore(group, &rounds{running: make(chan struct{}, proofsAtOnce)})
	return proofs.(*rounds).join(ctx, func() error {
		newest, known := g.marks.Newest(group)
		if !known {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), proofTimeout) // the last mark is left as the worker stops
		defer cancel()
		err := g.read(ctx, newest)
		if errors.Is(err, storage.ErrWrongStorage) {
			g.marks.Doubt(newest)
		}
		return err
	})
}

// rounds runs work for many callers at once, but never for one that came after it began.
type rounds struct {
	running chan struct{}

	mu   sync.Mutex
	next *round
}

type round struct {
	done chan struct{}
	err  error
}

func (r *rounds) join(ctx context.Context, work func() error) error {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round{done: make(chan struct{})}
		go r.run(r.next, work)
	}
	joined := r.next
	r.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return unanswered(ctx)
	}
}

func (r *rounds) run(this *round, work func() error) {
	select {
	case r.running <- struct{}{}:
		defer func() { <-r.running }()
	case <-time.After(roundWait):
	}
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	this.err = work()
	close(this.done)
}
