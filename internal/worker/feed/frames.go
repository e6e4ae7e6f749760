package feed

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/replica"
)

// This file serves libSQL's replicas. One stores only a generation and a count of frames, from which any worker must tell what it has.
//
// A checkpoint is published some time after its txid, so a replica may have been sent later commits in the generation before.
// It then gets those again, over its later content. That is right once it has them all, so every answer is one transaction,
// which runs to the end of its generation. The writer sees to it that this end isn't before them. See journal/embedded-replicas.md.

var errOtherHistory = api.Errorf(api.StartAfresh, "this replica is of another tenant, or of a history that the tenant may no longer have, "+
	"as after a restore of the cluster, the loss of all workers' disks or `paddock accept-loss`: delete the replica's files, and open it again")

// generations are one tenant's, as far as a tail shows them.
type generations struct {
	commits.Checkpoints
	tail  *commits.Tail
	first replica.Generation
}

func (d *Download) generations(after lease.TXID) (g generations, err error) {
	if g.tail, err = d.tail(after); err != nil {
		return g, err
	}
	era, err := d.feeds.Era(d.ctx, d.tenant, g.tail.Head)
	if err != nil {
		return g, err
	}
	g.first = replica.FirstGeneration(g.tail.Head.Tenant, era)
	g.Checkpoints, err = d.feeds.History.Checkpoints(g.tail)
	return g, err
}

func (g generations) latest() replica.Generation { return g.first + replica.Generation(g.Latest()) }

// start returns the txid at which a generation begins, or [commits.None] if it hasn't.
func (g generations) start(ctx context.Context, of replica.Generation) (lease.TXID, error) {
	return g.TXID(ctx, uint64(of-g.first))
}

// find is start for a generation that a replica has named.
func (g generations) find(ctx context.Context, named replica.Generation) (lease.TXID, error) {
	if named < g.first || named > g.latest() {
		return 0, errOtherHistory
	}
	return g.start(ctx, named)
}

// Generation returns the one with which a new replica starts. With an error it is [replica.NoGeneration].
func (f *Feeds) Generation(ctx context.Context, c Caller) (replica.Generation, error) {
	d := Download{visit: visit{feeds: f, tenant: c.Tenant, grant: c.Grant, ctx: ctx}}
	g, err := d.generations(commits.None)
	if err != nil {
		return replica.NoGeneration, refusal(err)
	}
	return g.latest(), nil
}

// Export gives the tenant's file as a generation began.
func (f *Feeds) Export(ctx context.Context, c Caller, generation replica.Generation) (*Download, error) {
	return f.download(ctx, c, func(d *Download) error {
		g, err := d.generations(commits.None)
		if err != nil {
			return err
		}
		if generation == replica.NoGeneration {
			return api.Errorf(api.Unavailable, "the tenant couldn't be reached a moment ago: open the replica again")
		}
		if err := d.seek(g, replica.Frame{Generation: generation}); err != nil {
			return err
		}
		d.encode = func(b []byte, number uint32, page []byte) []byte { return append(b, replica.Lock(number, page)...) }
		return d.sendAll()
	})
}

// Frames gives the rest of a generation, which may be more than was asked for. If there is none, the error is a [*replica.End].
func (f *Feeds) Frames(ctx context.Context, c Caller, after replica.Frame) (*Download, error) {
	return f.download(ctx, c, func(d *Download) error {
		g, err := d.generations(f.parkedAt(leadsTo(after)))
		if err != nil {
			return err
		}
		start, err := g.find(ctx, after.Generation)
		if err != nil {
			return err
		}
		end, err := g.start(ctx, after.Generation+1)
		if err != nil {
			return err
		}
		chase := f.chases.take(g.place(after), time.Now())
		// It stops at this tail's Last, since a later tail may have another checkpoint.
		if end = min(end, g.tail.Last); after.Number == 0 && start == end {
			return &replica.End{Latest: g.latest()}
		}
		if err := d.seek(g, after); err != nil {
			return err
		}
		return d.sendRest(g, end, chase)
	})
}

// sendRest answers a call of a chase, from the follower's frame up to a txid.
func (d *Download) sendRest(g generations, end lease.TXID, c chase) error {
	after, chases := d.frame, d.feeds.chases
	if d.reader.Position().TXID < end {
		if err := chases.refuse(c, g.place(after), time.Now()); err != nil {
			return err
		}
	}
	if err := d.sendFrames(g, end); err != nil {
		return err
	}
	switch {
	case d.frame == after:
		if after.Generation < g.latest() {
			chases.cross(c, g.place(replica.Frame{Generation: after.Generation + 1}), time.Now())
		}
		return d.endGeneration(g)
	case end == g.tail.Last, !c.began.IsZero():
		chases.answered(c, g.place(d.frame), time.Now())
	}
	return nil
}

// A countedFrame is the last of a commit. A worker remembers the txids of many, or each replica would have it count from the generation's start.
type countedFrame struct {
	tenant lease.TenantID
	lease  lease.Number
	replica.Frame
}

const maxCounted = 1 << 16

func frameOf(t *commits.Tail, frame replica.Frame) countedFrame {
	return countedFrame{t.Head.Tenant, t.Head.Lease, frame}
}

func leadsTo(frame replica.Frame) func(*follower) bool {
	return func(w *follower) bool {
		return w.frame.Generation == frame.Generation && w.frame.Number <= frame.Number
	}
}

// seek brings a follower to the end of the commit that has a frame as its last.
func (d *Download) seek(g generations, to replica.Frame) error {
	start, err := g.find(d.ctx, to.Generation)
	if err != nil {
		return err
	}
	from, framed, fits := replica.Frame{Generation: to.Generation}, lease.TXID(0), leadsTo(to)
	if txid, known := d.feeds.counted.Get(frameOf(g.tail, to)); known {
		from, start, framed = to, txid, txid
		fits = func(w *follower) bool { return leadsTo(to)(w) && w.framed+commitsPerOpen >= txid }
	}
	tail := new(*g.tail) // since a reader takes the records out of its tail
	if err := d.follow(tail, fits, func() (*commits.Reader, error) { return d.feeds.History.Open(d.ctx, tail, start) }); err != nil {
		return err
	}
	if d.frame.Generation != to.Generation { // the follower is new
		d.frame, d.framed = from, framed
	}
	for d.frame != to {
		if needed, err := d.nextFrames(commits.None); err != nil {
			return err
		} else if needed == nil || d.frame.Number > to.Number {
			return errOtherHistory
		}
	}
	return nil
}

// nextFrames returns the pages of the next commit up to a txid, or nil if there is none.
func (d *Download) nextFrames(end lease.TXID) (*roaring.Bitmap, error) {
	c, err := d.reader.NextUpTo(d.ctx, end)
	if c == nil || err != nil {
		return nil, err
	}
	needed, err := d.step(c.Before, c.After, c.Pages)
	if err == nil && !needed.IsEmpty() {
		d.frame.Number, d.framed = d.frame.Number+needed.GetCardinality(), c.TXID
		d.feeds.counted.Put(frameOf(d.reader.Tail(), d.frame), c.TXID)
	}
	return needed, err
}

// eachCommit takes the follower up to a txid, and calls visit with the pages of each commit and the number of its first frame.
func (d *Download) eachCommit(end lease.TXID, visit func(needed *roaring.Bitmap, frame uint64) error) error {
	for {
		frame := d.frame.Number + 1
		needed, err := d.nextFrames(end)
		if needed != nil && err == nil {
			err = visit(needed, frame)
		}
		if needed == nil || err != nil {
			return err
		}
	}
}

// scout returns the last frame that each page has up to a txid, or nil if none can have two. It leaves a follower where it found one.
func (d *Download) scout(g generations, end lease.TXID) (map[uint32]uint64, error) {
	if end <= d.reader.Position().TXID+1 {
		return nil, nil
	}
	from, last := d.frame, map[uint32]uint64{}
	err := d.eachCommit(end, func(needed *roaring.Bitmap, frame uint64) error {
		for number := range roaring.Values(needed) {
			last[number] = frame
			frame++
		}
		return nil
	})
	if err != nil || d.frame == from {
		return nil, err
	}
	d.leave()
	d.park()
	return last, d.seek(g, from)
}

func (d *Download) sendFrames(g generations, end lease.TXID) error {
	last, err := d.scout(g, end)
	if err != nil {
		return err
	}
	err = d.eachCommit(end, func(needed *roaring.Bitmap, frame uint64) error {
		d.encode = func(b []byte, number uint32, page []byte) []byte {
			if page = replica.Lock(number, page); frame < last[number] {
				number = replica.Superseded(frame)
			}
			frame++
			return replica.AppendFrame(b, number, page)
		}
		return d.sendPages(needed)
	})
	if err == nil && len(d.pending) > 0 {
		replica.Commit(d.pending, d.size())
	}
	return err
}

// endGeneration lets a replica go on to the next, unless it is beyond that one's end too, and so would be sent only earlier pages.
// Writers make no such checkpoints, so this is a safeguard.
func (d *Download) endGeneration(g generations) error {
	next, err := g.start(d.ctx, d.frame.Generation+2)
	switch {
	case err != nil:
		return err
	case d.framed > next:
		return api.Errorf(api.StartAfresh, "two of the tenant's checkpoints have crossed this replica's last sync: delete the replica's files, and open it again")
	}
	return &replica.End{Latest: g.latest()}
}
