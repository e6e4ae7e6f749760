package cluster

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
)

const (
	// meetEvery is how often a node that lacks the coordinator looks for news that it has missed.
	meetEvery = 500 * time.Millisecond
	// revisited is how many nodes it asks each time, beside those that it hasn't met.
	revisited = 3
)

// An introduction is a node's word about itself. A reply also has the workers, unless the asker knows the same names.
type introduction struct {
	Self   Member   `json:"self"`
	Digest uint64   `json:"digest,omitempty"`
	Known  []Member `json:"known,omitempty"`
}

func (n *Node) workers() ([]Member, uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.nodeTable.workers()
}

func (n *Node) introduce(r *peer.Request) error {
	told, err := n.hear(r.From, r.Body)
	if err != nil {
		return err
	}
	reply := introduction{Self: n.member()}
	if known, digest := n.workers(); digest != told.Digest {
		reply.Known = known
	}
	return r.Reply(encode(reply))
}

func (n *Node) hear(from string, words []byte) (told introduction, err error) {
	if err = decode("a node's introduction", words, &told); err == nil && told.Self.Name == from {
		n.change(func() {
			if !n.live && n.config.Role != Coordinator {
				n.nodeTable.announced(told.Self)
				n.nodeTable.heardOf(told.Known, n.peers.Now())
			}
		})
	}
	return told, err
}

// meetPeers stands in for the coordinator while that can't be reached. It may have told each node something else, and two
// standbys that know nothing of each other can't take over. So a node asks those that are connected to it who they are, and
// whom they know: all that it doesn't know or takes for down, and a few of the rest, or all if it has news of itself.
// It also asks the workers that it knows as of another edition, which may have been upgraded.
func (n *Node) meetPeers() {
	var before Member
	for ctxtime.Sleep(n.ctx, meetEvery) {
		view, self := n.View(), n.member()
		news := !self.equal(before)
		if before = self; view.Live {
			continue
		}
		var asked, rest []string
		for _, m := range view.Workers() {
			if m.Edition != Edition {
				asked = append(asked, m.Name)
			}
		}
		for _, name := range n.peers.Company() {
			if m, known := view.Member(name); news || !known || !m.Up() {
				asked = append(asked, name)
			} else if m.Role != Coordinator {
				rest = append(rest, name)
			}
		}
		rand.Shuffle(len(rest), reflect.Swapper(rest))
		parallel.Do(append(asked, rest[:min(len(rest), revisited)]...), func(name string) { _ = n.meet(name) }) // the next round tries again
	}
}

func (n *Node) meet(name string) error {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	own := introduction{Self: n.member()}
	_, own.Digest = n.workers()
	reply, err := n.peers.Call(ctx, name, peer.Introduce, encode(own))
	if err == nil {
		_, err = n.hear(name, reply)
	}
	return err
}

// someCompany draws up to so many of the workers that are connected to this node.
func (n *Node) someCompany(most int) []string {
	view := n.View()
	workers := slices.DeleteFunc(n.peers.Company(), func(name string) bool { m, _ := view.Member(name); return m.Role != Worker })
	rand.Shuffle(len(workers), reflect.Swapper(workers))
	return workers[:min(len(workers), most)]
}
