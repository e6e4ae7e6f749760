package cluster

import (
	"context"
	"errors"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
	"paddock/internal/storage"
)

// Storage can be swapped for a copy between any two calls, with no sign. A copy that lacks any mark lacks the
// newest, so workers spread that one, and a call that anything may come to depend on ends with a read of it.

const (
	spreadEvery = time.Second
	relayEvery  = spreadEvery / 4 // so that each level of the tree adds half a second at most
	// proofTimeout only frees what a lost read would hold. A call waits as long as its caller does.
	proofTimeout = 30 * time.Second
	// Calls share a read while so many are under way, but those may be lost, so none waits long for them.
	proofsAtOnce = 4
	roundWait    = 25 * time.Millisecond
)

// tellMark answers another worker, and takes its news.
func (b *Binding) tellMark(r *peer.Request) error {
	var told mark
	if decode("a worker's mark", r.Body, &told) == nil && b.heeds(told) {
		b.hear(told, min(told.Clock, b.node.peers.Now())) // the call may have waited, and that must make no rumour younger
		if len(told.Lodged) > 0 {
			b.lodge(r.From, told.Lodged)
		}
	}
	return r.Reply(encode(b.withNews(b.ownMark(), 0)))
}

// exchange returns another worker's mark, or the zero mark, and trades news with it.
func (b *Binding) exchange(ctx context.Context, worker string) (heard mark) {
	asked := b.node.peers.Now()
	ahead, known := b.marks.clocks.Load(worker)
	if !known {
		ahead = -asked // as if it had only just started
	}
	reply, err := b.node.peers.Call(ctx, worker, peer.Mark, encode(b.withNews(mark{}, ahead.(time.Duration))))
	if err != nil || decode("a worker's mark", reply, &heard) != nil || !b.heeds(heard) {
		return mark{}
	}
	b.marks.clocks.Store(worker, heard.Clock-b.node.peers.Now())
	b.hear(heard, asked)
	return heard
}

// withNews dates the news by a clock that is so far ahead of this worker's.
func (b *Binding) withNews(m mark, ahead time.Duration) mark {
	now := b.node.peers.Now()
	m.Rumours, m.Clock = b.landmarks.Rumours(now), now+ahead
	if wrong := b.wrong.current(); wrong != nil {
		m.Lacked = wrong.lacks
	}
	m.Era = b.eraOfMarks() // last, so that it covers no mark of this start
	return m
}

// hear takes no worker's verdict, since that one may be alone on an old copy. The next look seeks what it has missed.
func (b *Binding) hear(told mark, asOf time.Duration) {
	b.landmarks.Hear(told.Rumours, asOf)
	if told.Lacked.Name != "" && b.landmarks.HasRoom(told.Lacked) {
		b.landmarks.Doubt(told.Lacked)
	}
}

// spread trades news along the tree of the workers' circles. While a parent is silent, the news spreads by the looks.
func (b *Binding) spread() {
	for n, pause := b.node, spreadEvery; ctxtime.Sleep(n.ctx, pause); {
		b.tellParent(n.ctx)
		if pause = spreadEvery; b.circle().relays {
			pause = relayEvery
		}
	}
}

func (b *Binding) tellParent(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	if parent := b.circle().parent; parent != "" {
		b.exchange(ctx, parent)
	}
}

// runProved makes a call, and holds storage to its newest landmark if anything may come to depend on that call.
func (b *Binding) runProved(ctx context.Context, call storage.Call, run func(context.Context) error) (err error) {
	if _, ok := b.storage.(holdable); ok {
		err = run(ctx)
		if exposure, old := errors.AsType[olddisk.Exposure](err); old {
			b.landmarks.Doubt(exposure.Landmark)
			return oldCopy(exposure.Landmark)
		}
		return err
	}
	// On an old copy it would replace a sound head with one whose files are missing, or delete the files of a sound one.
	// It might overwrite the evidence too.
	if call.Kind == "publish" || call.Kind == "delete_files" {
		err = b.prove(ctx, call.Name)
	}
	if err == nil {
		err = run(ctx)
	}
	if err == nil && (writes(call) || call.Kind == "claim" || call.Kind == "list") {
		err = b.prove(ctx, call.Name)
	}
	return err
}

// prove has a name's group show its newest landmark, to a read that begins after the call.
func (b *Binding) prove(ctx context.Context, name string) error {
	l := &b.landmarks
	group := l.groupOf(name)
	proofs, _ := l.proofs.LoadOrStore(group, &rounds{running: make(chan struct{}, proofsAtOnce)})
	return proofs.(*rounds).join(ctx, func() error {
		newest, known := l.Newest(group)
		if !known {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), proofTimeout) // the last mark is left as the node closes
		defer cancel()
		err := b.read(ctx, newest)
		if errors.Is(err, storage.ErrWrongStorage) {
			l.Doubt(newest)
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
