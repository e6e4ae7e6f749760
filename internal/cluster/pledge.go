package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
)

// A pledge is a coordinator's word that it has heard of no accepted loss since it drew the number (A2). It draws anew at each start too,
// so a coordinator that has forgotten a bar can't renew the term of a worker that was barred.
type pledge struct {
	Directory uint64 `json:"directory"` // stands for its disk, where one process runs at a time, and its address
	Number    uint64 `json:"number"`
}

const pledgeWait = 2 * time.Second

// offerPledges is for a coordinator that hasn't announced itself yet.
func (n *Node) offerPledges(directory uint64) {
	n.self.Pledge = pledge{directory, rand.Uint64()}
	n.self.Pledge.Directory ^= xxh3.HashString(n.self.Addr) // a copy elsewhere mustn't speak for an original that still runs
	n.peers.Handle(peer.Pledge, func(r *peer.Request) error {
		var redraw bool
		if err := decode("a request for a pledge", r.Body, &redraw); err != nil {
			return err
		}
		if redraw {
			n.change(func() { n.self.Pledge.Number = rand.Uint64() })
			parallel.Signal(n.session.news)
		}
		return r.Reply(encode(n.member().Pledge))
	})
}

// pledges are by the coordinator's directory.
type pledges map[uint64]uint64

// heardPledges returns those that the coordinators have last announced.
func (n *Node) heardPledges() pledges {
	heard, view := pledges{}, n.View()
	for _, name := range n.config.Coordinators {
		if m, _ := view.Member(name); m.Pledge.Directory != 0 {
			heard[m.Pledge.Directory] = m.Pledge.Number
		}
	}
	return heard
}

// askPledges returns the present pledges of the coordinators that answer. With redraw, those are new ones.
func (n *Node) askPledges(ctx context.Context, redraw bool) pledges {
	ctx, cancel := context.WithTimeout(ctx, pledgeWait)
	defer cancel()
	answers := parallel.Answers(n.config.Coordinators, func(name string) (p pledge, err error) {
		reply, err := n.peers.Call(ctx, name, peer.Pledge, encode(redraw))
		if err == nil {
			err = decode("a pledge", reply, &p)
		}
		return p, err
	})
	given := pledges{}
	for _, p := range answers {
		given[p.Directory] = p.Number
	}
	return given
}
