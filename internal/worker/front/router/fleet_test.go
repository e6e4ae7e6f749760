package router

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/placement"
)

// A fleet is routers on real sockets, in front of make-believe workers with one tenant.
type fleet struct {
	routers map[string]*Router
	peers   map[string]*peer.Transport
	gates   map[string]*gate // by "from>to"

	mu     sync.Mutex
	route  lease.Route
	seen   []visit
	script map[string]func(context.Context, *call.Request) (call.Answer, error) // in place of a worker's usual answer
}

type visit struct {
	node string
	call.Request
}

var workers = []string{"a", "b", "c", "d"}

func newFleet(t *testing.T, route lease.Route, hold time.Duration) *fleet {
	f := &fleet{
		routers: map[string]*Router{}, peers: map[string]*peer.Transport{}, gates: map[string]*gate{},
		script: map[string]func(context.Context, *call.Request) (call.Answer, error){}, route: route,
	}
	books := map[string]*peertest.Network{} // each worker's own, so that each link has its own gate
	for _, name := range workers {
		books[name] = peertest.New(t)
		f.peers[name] = books[name].Start(name)
		f.routers[name] = New(Config{Peers: f.peers[name], Local: worker{f, name}, Locate: f.locate, Hold: hold})
		f.routers[name].SetHomes(placement.Apart(workers...))
		f.routers[name].Listen()
	}
	for _, from := range workers {
		for _, to := range workers {
			g := newGate(t, f.peers[to].Addr())
			f.gates[from+">"+to] = g
			books[from].Route(to, g.listener.Addr().String())
		}
	}
	return f
}

func (f *fleet) locate(context.Context, string) (lease.Route, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.route, nil
}

func (f *fleet) setRoute(route lease.Route) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.route = route
}

func (f *fleet) on(node string, serve func(context.Context, *call.Request) (call.Answer, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.script[node] = serve
}

// visits returns the attempts that workers have seen since the last call.
func (f *fleet) visits() []visit {
	f.mu.Lock()
	defer f.mu.Unlock()
	seen := slices.Clone(f.seen)
	f.seen = nil
	return seen
}

// silence stops all bytes between two workers, and leaves their connections open.
func (f *fleet) silence(x, y string) {
	f.gates[x+">"+y].shut()
	f.gates[y+">"+x].shut()
}

// sever is silence, and waits until x knows of it.
func (f *fleet) sever(x, y string) {
	for f.silence(x, y); f.peers[x].Reachable(y); {
		f.peers[x].Late(y)
		time.Sleep(time.Millisecond)
	}
}

func (f *fleet) pause(node string) {
	for _, other := range workers {
		f.silence(node, other)
	}
}

type worker struct {
	*fleet
	name string
}

func (w worker) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	go func() { done(w.Serve(ctx, req)) }()
}

func (w worker) Serve(ctx context.Context, req *call.Request) (call.Answer, error) {
	w.mu.Lock()
	w.seen = append(w.seen, visit{w.name, *req})
	script := w.script[w.name]
	if script == nil && w.route.Writer == "" {
		w.route = lease.Route{Lease: w.route.Lease + 1, Writer: w.name}
	}
	route := w.route
	w.mu.Unlock()
	switch {
	case script != nil:
		return script(ctx, req)
	case route.Writer != w.name:
		return call.Answer{}, call.Elsewhere(route)
	default:
		return call.Answer{Route: route, Body: []byte(w.name)}, nil
	}
}

// A gate is a TCP proxy that can be shut, after which it swallows everything.
type gate struct {
	listener net.Listener
	closed   context.Context
	shut     context.CancelFunc
}

func newGate(t *testing.T, target string) *gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	g := &gate{listener: listener}
	g.closed, g.shut = context.WithCancel(context.Background())
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", target)
			if err != nil {
				in.Close()
				continue
			}
			go g.pipe(in, out)
			go g.pipe(out, in)
		}
	}()
	return g
}

func (g *gate) pipe(from, to net.Conn) {
	defer to.Close()
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if g.closed.Err() == nil {
			_, _ = to.Write(buf[:n])
		}
	}
}
