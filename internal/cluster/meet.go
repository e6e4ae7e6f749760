package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
)

// meetEvery is how often a worker that lacks the coordinator looks for nodes that it has missed.
const meetEvery = 500 * time.Millisecond

func (n *Node) introduce(r *peer.Request) error { return r.Reply(encode(n.member())) }

// meetPeers stands in for the coordinator while that can't be reached. Nodes that have joined or returned since know of this
// worker, and some connect to it. It asks those who they are. Otherwise it might have nobody to pass requests to, or to
// say that storage still answers others. It also asks the workers that it knows as of another edition, which may have been upgraded.
func (n *Node) meetPeers() {
	for ctxtime.Sleep(n.ctx, meetEvery) {
		if view := n.View(); !view.Live {
			strangers := slices.DeleteFunc(n.peers.Company(), func(name string) bool {
				m, known := view.Member(name)
				return known && m.Up()
			})
			others, _ := view.editions(n.config.Name)
			n.meetAll(append(strangers, others...))
		}
	}
}

// meetAll returns, in order, those that run and refuse this worker for its edition.
func (n *Node) meetAll(names []string) []string {
	refusing := make([]string, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if refusedForEdition(n.meet(name)) {
				refusing[i] = name
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(refusing, func(name string) bool { return name == "" })
}

func (n *Node) meet(name string) error {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	var m Member
	reply, err := n.peers.Call(ctx, name, peer.Introduce)
	if err == nil {
		err = decode("a node's introduction", reply, &m)
	}
	if err == nil && m.Name == name {
		n.change(func() {
			if !n.live {
				n.roster.announced(m)
			}
		})
	}
	return err
}
