// Package partition cuts the network between the processes of a cluster on one machine, and
// needs no privileges. Each address that a node listens on gets a relay, which the others dial in its
// place. A cut relay holds bytes back and says nothing, as a dead cable does, and delivers them late
// when it heals.
package partition

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// A Network is the set of relays of one cluster.
type Network struct {
	ctx    context.Context
	cancel context.CancelFunc
	relays sync.WaitGroup

	mu     sync.Mutex
	healed *sync.Cond
	cuts   map[link]int // how many cuts are in force, since they may overlap
	lags   map[string]Lag
	idleAt map[string]time.Time // when a node with a rate will have sent all that it has queued
	nodes  []string
	all    []*relay
	pid    func(node string) int
}

// A link is one direction between two nodes.
type link struct{ from, to string }

// New returns a network with no relays and no cuts.
func New() *Network {
	n := &Network{cuts: map[link]int{}, lags: map[string]Lag{}, idleAt: map[string]time.Time{}, pid: func(string) int { return 0 }}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.healed = sync.NewCond(&n.mu)
	return n
}

// Advertise starts a relay to a node's IPv4 listening address, and returns the address to dial instead.
func (n *Network) Advertise(node, listen string) string {
	// A loopback address of its own keeps the port free while the relay isn't listening.
	addr := fmt.Sprintf("127.%d.%d.%d:7000", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	r := &relay{network: n, node: node, addr: addr, target: listen, callers: map[net.Conn]bool{}}
	n.mu.Lock()
	n.nodes, n.all = append(n.nodes, node), append(n.all, r)
	n.mu.Unlock()
	n.relays.Go(r.run)
	return addr
}

// Identify tells the network how to find each node's process, so that it knows who dials.
// Call it before the first cut. A process that is no node is never cut off.
func (n *Network) Identify(pid func(node string) int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pid = pid
}

// Cut holds back everything that the nodes in from send to the nodes in to, until heal is called.
func (n *Network) Cut(from, to []string) (heal func()) {
	add := func(d int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, a := range from {
			for _, b := range to {
				if a != b {
					n.cuts[link{a, b}] += d
				}
			}
		}
		n.healed.Broadcast()
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Split cuts both directions between two groups of nodes.
func (n *Network) Split(a, b []string) (heal func()) {
	there, back := n.Cut(a, b), n.Cut(b, a)
	return func() { there(); back() }
}

// Refuse breaks the connections that others have made to a node, and refuses new ones until heal is called, as a firewall may.
// To them it looks as if the node had been killed.
func (n *Network) Refuse(node string) (heal func()) {
	n.mu.Lock()
	relays := slices.DeleteFunc(slices.Clone(n.all), func(r *relay) bool { return r.node != node })
	n.mu.Unlock()
	set := func(refuses bool) {
		for _, r := range relays {
			r.refuse(refuses)
		}
	}
	set(true)
	return sync.OnceFunc(func() { set(false) })
}

// Close ends every relay and connection.
func (n *Network) Close() {
	n.cancel()
	n.mu.Lock()
	n.healed.Broadcast()
	n.mu.Unlock()
	n.relays.Wait()
}

// await returns once the link isn't cut, or the network is closed.
func (n *Network) await(l link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[l] > 0 && n.ctx.Err() == nil {
		n.healed.Wait()
	}
}

// owner returns the node whose process holds a socket, or "".
func (n *Network) owner(inode uint32) string {
	n.mu.Lock()
	nodes, pid := n.nodes, n.pid
	n.mu.Unlock()
	for _, node := range nodes {
		if holds(pid(node), inode) {
			return node
		}
	}
	return ""
}

// anyCut says whether any link is cut.
func (n *Network) anyCut() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, count := range n.cuts {
		if count > 0 {
			return true
		}
	}
	return false
}
