package cluster

import (
	"bytes"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
)

const (
	// meetEvery is how often a node that lacks the coordinator looks for news that it has missed.
	meetEvery = 500 * time.Millisecond
	// revisited is how many nodes it asks each time, beside the strangers.
	revisited = 3
)

// An introduction is a node's word about itself, and the members that it knows, unless the asker knows the same names.
type introduction struct {
	Self  Member   `json:"self"`
	Known []Member `json:"known,omitempty"`
}

func (n *Node) introduce(r *peer.Request) error {
	reply := introduction{Self: n.member()}
	if n.config.Role != Coordinator && !bytes.Equal(r.Body, n.digest()) { // a coordinator's directory may be from any cluster
		reply.Known = n.announcements()
	}
	return r.Reply(encode(reply))
}

func (n *Node) digest() []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	return wire.Fixed(nil, n.roster.digest())
}

// meetPeers stands in for the coordinator while that can't be reached. It may have told each node something else, and two
// standbys that know nothing of each other can't take over. So a node asks those that are connected to it who they are, and
// whom they know: all that it doesn't know or takes for down, and a few of the rest. It also asks the workers that it knows
// as of another edition, which may have been upgraded.
func (n *Node) meetPeers() {
	for ctxtime.Sleep(n.ctx, meetEvery) {
		view := n.View()
		if view.Live {
			continue
		}
		asked, _ := view.editions(n.config.Name)
		var rest []string
		for _, name := range n.peers.Company() {
			if m, known := view.Member(name); !known || !m.Up() {
				asked = append(asked, name)
			} else if m.Role != Coordinator {
				rest = append(rest, name)
			}
		}
		rand.Shuffle(len(rest), reflect.Swapper(rest))
		n.meetAll(append(asked, rest[:min(len(rest), revisited)]...))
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
	var told introduction
	reply, err := n.peers.Call(ctx, name, peer.Introduce, n.digest())
	if err == nil {
		err = decode("a node's introduction", reply, &told)
	}
	if err == nil && told.Self.Name == name {
		n.change(func() {
			if !n.live {
				n.roster.announced(told.Self)
				n.roster.heardOf(told.Known, n.peers.Now())
			}
		})
	}
	return err
}
