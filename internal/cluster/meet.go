package cluster

import (
	"context"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
)

// meetEvery is how often a worker that lacks the coordinator looks for nodes that it has missed.
const meetEvery = 500 * time.Millisecond

func (n *Node) introduce(r *peer.Request) error { return r.Reply(encode(n.member())) }

// meetPeers stands in for the coordinator while that can't be reached. Nodes that have joined or returned since know of this
// worker, and some connect to it. It asks those who they are. Otherwise it might have nobody to pass requests to, or to
// say that storage still answers others.
func (n *Node) meetPeers() {
	for ctxtime.Sleep(n.ctx, meetEvery) {
		for _, name := range n.peers.Company() {
			view := n.View()
			if m, known := view.Member(name); !view.Live && (!known || !m.Up()) {
				n.meet(name)
			}
		}
	}
}

func (n *Node) meet(name string) {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	var m Member
	reply, err := n.peers.Call(ctx, name, peer.Introduce)
	if err != nil || decode("a node's introduction", reply, &m) != nil || m.Name != name {
		return
	}
	n.change(func() {
		if !n.live {
			n.roster.announced(m)
		}
	})
}
