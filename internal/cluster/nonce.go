package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
)

// A nonce is a random number that a coordinator draws anew at each start, and whenever it hears of an accepted loss (A2).
// So a coordinator that has forgotten a bar can't renew the term of a worker that was barred.
type nonce struct {
	Directory uint64 `json:"directory"` // stands for its disk, where one process runs at a time, and its address
	Number    uint64 `json:"number"`
}

const nonceWait = 2 * time.Second

// offerNonces is for a coordinator that hasn't announced itself yet.
func (n *Node) offerNonces(directory uint64) {
	n.self.Nonce = nonce{directory, rand.Uint64()}
	n.self.Nonce.Directory ^= xxh3.HashString(n.self.Addr) // a copy elsewhere mustn't speak for an original that still runs
	n.peers.Handle(peer.Nonce, func(r *peer.Request) error {
		var redraw bool
		if err := decode("a request for a nonce", r.Body, &redraw); err != nil {
			return err
		}
		if redraw {
			n.change(func() { n.self.Nonce.Number = rand.Uint64() })
			parallel.Signal(n.session.news)
		}
		return r.Reply(encode(n.member().Nonce))
	})
}

// nonces are by the coordinator's directory.
type nonces map[uint64]uint64

// heardNonces returns those that the coordinators have last announced.
func (n *Node) heardNonces() nonces {
	heard, view := nonces{}, n.View()
	for _, name := range n.config.Coordinators {
		if m, _ := view.Member(name); m.Nonce.Directory != 0 {
			heard[m.Nonce.Directory] = m.Nonce.Number
		}
	}
	return heard
}

// askNonces returns the present nonces of the coordinators that answer. With redraw, those are new ones.
func (n *Node) askNonces(ctx context.Context, redraw bool) nonces {
	ctx, cancel := context.WithTimeout(ctx, nonceWait)
	defer cancel()
	answers := parallel.Answers(n.config.Coordinators, func(name string) (p nonce, err error) {
		reply, err := n.peers.Call(ctx, name, peer.Nonce, encode(redraw))
		if err == nil {
			err = decode("a nonce", reply, &p)
		}
		return p, err
	})
	given := nonces{}
	for _, p := range answers {
		given[p.Directory] = p.Number
	}
	return given
}
