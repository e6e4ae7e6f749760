package commits

import (
	"context"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
)

// News is what a wait at a worker has shown. It only says when to look, and nothing is read on its word.
type News byte

// The kinds of news.
const (
	Gone     News = iota // the worker doesn't write the tenant, or didn't answer
	Quiet                // the time is up
	Appended             // there is a later record, which may not be committed yet
)

// A Wait is for a tenant's log to go beyond a txid.
type Wait struct {
	Name string
	Last lease.TXID
	Cold bool // so it is first for the worker to open the tenant
}

// A Listener waits for records at any worker.
type Listener struct {
	peers *peer.Transport
	local func(context.Context, Wait) News
}

// NewListener also lets other workers wait here. local returns Quiet when its context ends.
func NewListener(peers *peer.Transport, local func(context.Context, Wait) News) *Listener {
	l := &Listener{peers, local}
	peers.Handle(peer.AwaitRecord, l.serve)
	return l
}

const listenFormat = 1

// Listen is a [History]'s.
func (l *Listener) Listen(ctx context.Context, worker string, w Wait, most time.Duration) News {
	if worker == l.peers.Name() {
		ctx, cancel := context.WithTimeout(ctx, most)
		defer cancel()
		return l.local(ctx, w)
	}
	ctx, cancel := context.WithTimeout(ctx, most+departure)
	defer cancel()
	reply, err := l.peers.Call(ctx, worker, peer.AwaitRecord, wire.Int(wire.Bool(wire.Uint(wire.Bytes([]byte{listenFormat}, w.Name), w.Last), w.Cold), most))
	if err != nil || len(reply) == 0 {
		return Gone
	}
	return News(reply[0])
}

func (l *Listener) serve(req *peer.Request) error {
	r := wire.NewReader(req.Body)
	r.Version("a wait for a record", listenFormat)
	w, most := Wait{r.Text(), lease.TXID(r.Uint()), r.Bool()}, time.Duration(r.Int())
	if err := r.Close(); err != nil {
		return err
	}
	return req.Reply([]byte{byte(l.Listen(req.Context(), l.peers.Name(), w, most))})
}
