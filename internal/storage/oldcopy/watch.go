package oldcopy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

const (
	roundEvery = 2 * time.Second // a worker asks a neighbour for its marks at least so often
	raiseGap   = time.Second     // and raises its enrolment at most so often
	// fullChecks is about how many workers, in a fleet of any size, look at all the groups of stores in one round.
	fullChecks = 32
)

func (g *Guard) noteWrite(name string) {
	g.marks.NoteWrite(name, g.groups.MapVersion())
	parallel.Signal(g.written)
}

// watch makes rounds until the worker stops, and one more if it has written since the last.
func (g *Guard) watch() {
	defer g.frontier.disk.Await(context.Background())
	defer g.state.Close()
	defer g.state.Ask()
	var written bool
	var saved map[int]watermark.Aged
	for closing := false; !closing; {
		ctxtime.Sleep(g.ctx, raiseGap)
		select {
		case <-g.written:
			written = true
		case <-time.After(roundEvery - raiseGap):
		case <-g.ctx.Done():
			written = written || len(g.written) > 0
		}
		ctx, wait, asked := g.ctx, readTimeout, 1
		if closing = g.ctx.Err() != nil; closing {
			ctx, wait, asked = context.Background(), raiseGap, 0
		}
		if !g.confirmed.Load() || closing && !written { // the record's poll has storage checked again
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, wait)
		raise := g.marks.TakeRaise()
		err := g.round(ctx, asked, rand.N(g.cfg.Cluster.Topology().Workers) < fullChecks, raise)
		cancel()
		if raise && err != nil {
			g.marks.RaiseFailed()
		}
		if newest := g.marks.Gossip(0); written || !maps.Equal(newest, saved) { // even if the first group is down
			saved = newest
			g.state.Ask()
		}
		switch {
		case err == nil:
			written = false
		case errors.Is(err, storage.ErrWrongStorage):
			_ = g.recheck(g.ctx, err) // which gives the verdict
		case !closing:
			g.doubtFirstGroup()
		}
	}
}

// round holds storage to every mark at hand, if it is a full one. Any other reads only what is in doubt, and the worker's
// enrolment to raise that or to keep its term. Calls are held to the newest marks all the same.
func (g *Guard) round(ctx context.Context, asked int, full, raise bool) error {
	sought := g.marks.InDoubt
	if full {
		sought = g.marks.Sought
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	if err := cmp.Or(g.seekPending(brief, g.frontier.Pending()), g.seekBriefly(ctx, sought())); err != nil {
		return err
	}
	if len(g.marks.InDoubt()) > 0 { // the worker's own marks may be older than a copy that is put in place during the outage
		asked *= watermark.MaxNeighbours
	}
	others, replies := g.askNeighbours(ctx, asked)
	if err := g.seekBriefly(ctx, g.marks.Borrow(replies, full)); err != nil {
		return err
	}
	if !full && !raise && !g.cfg.Cluster.RenewalDue() {
		return nil
	}
	renew := g.cfg.Cluster.BeginRenewal()
	own, err := g.checkEnrolments(ctx, g.enrolments.all())
	if err != nil {
		return err
	}
	if renew(ctx, own); raise && own.Exists() {
		if err := g.raise(ctx, own); err != nil {
			return err
		}
	}
	if delete(others, g.cfg.Worker); full && len(others) > 0 {
		_, err = g.checkEnrolments(ctx, others)
	}
	return err
}

// raise publishes the worker's enrolment again, as a mark that stands for all that the first group had before.
func (g *Guard) raise(ctx context.Context, own lease.Head) error {
	name := g.cfg.Cluster.Enrolment(g.cfg.Worker)
	own.Seq++
	began := g.cfg.Peers.Now()
	err := g.cfg.Storage.Publish(ctx, name, own)
	if errors.Is(err, storage.ErrStale) { // whoever claimed it may never finish
		own, err = storage.Update(ctx, g.cfg.Storage, name, func(_ lease.Number, same lease.Head) (lease.Head, error) { return same, nil })
	}
	if err != nil {
		return err
	}
	left := watermark.Mark{Name: name, Version: own.Version}
	g.enrolments.keep(g.cfg.Worker, own.Version)
	g.marks.Leave(left, began)
	g.frontier.Raised(left, began, g.cfg.Peers.Now(), g.groupOf)
	g.frontier.disk.Ask()
	g.tellParent(ctx)
	return nil
}

// doubtFirstGroup holds up its calls, and no other group's, until it has shown this worker's mark and
// several others'. Storage is restored during an outage, and an idle worker's own mark proves little.
func (g *Guard) doubtFirstGroup() {
	g.frontier.Expect(g.frontier.All())
	versions, _ := g.askNeighbours(g.ctx, watermark.MaxNeighbours)
	for worker, version := range versions {
		if m := g.markOf(worker, version); worker == g.cfg.Worker {
			g.marks.Doubt(m)
		} else {
			g.marks.DoubtIfRoom(m)
		}
	}
}
