// Package peertest connects transports over loopback, for tests.
package peertest

import (
	"sync"
	"testing"

	"paddock/internal/base/peer"
)

// A Network is a set of transports that can find each other by name.
type Network struct {
	t     testing.TB
	addrs sync.Map
}

// New returns an empty network, whose transports close when the test ends.
func New(t testing.TB) *Network { return &Network{t: t} }

// Start starts a node's transport. Starting a name again gives it a new address.
func (n *Network) Start(name string) *peer.Transport {
	n.t.Helper()
	id, err := peer.NewIdentity(name, []byte("a secret for tests only"))
	if err != nil {
		n.t.Fatal(err)
	}
	transport, err := peer.Listen(peer.Config{Identity: id, Listen: "127.0.0.1:0", Resolve: n.resolve})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { transport.Close() })
	n.Route(name, transport.Addr())
	return transport
}

// Route makes later dials to name go to addr.
func (n *Network) Route(name, addr string) { n.addrs.Store(name, addr) }

func (n *Network) resolve(name string) (string, bool) {
	value, _ := n.addrs.Load(name)
	addr, ok := value.(string)
	return addr, ok
}
