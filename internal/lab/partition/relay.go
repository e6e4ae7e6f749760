package partition

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A relay stands in for one listening address. It listens only while its target does, so that
// dialling a dead node is refused, as it would be without the relay.
type relay struct {
	network      *Network
	node         string
	addr, target string

	mu       sync.Mutex
	listener net.Listener
	callers  map[net.Conn]bool
	refuses  bool
}

func (r *relay) run() {
	for r.network.ctx.Err() == nil {
		r.mirror()
		time.Sleep(20 * time.Millisecond)
	}
	r.mirror()
}

// mirror opens or closes the relay's listener to match the target's.
func (r *relay) mirror() {
	r.mu.Lock()
	defer r.mu.Unlock()
	nobody := netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	up := r.network.ctx.Err() == nil && !r.refuses && socket(netip.MustParseAddrPort(r.target), nobody) != 0
	switch {
	case up && r.listener == nil:
		l, err := net.Listen("tcp4", r.addr)
		if err != nil {
			slog.Error("a relay can't listen", "node", r.node, "error", err)
			return
		}
		r.listener = l
		r.network.relays.Go(func() { r.accept(l) })
	case !up && r.listener != nil:
		r.listener.Close()
		r.listener = nil
	}
}

func (r *relay) refuse(so bool) {
	r.mu.Lock()
	r.refuses = so
	callers := slices.Collect(maps.Keys(r.callers))
	r.mu.Unlock()
	if r.mirror(); so {
		for _, caller := range callers {
			caller.Close()
		}
	}
}

// note keeps track of the connections that are being served.
func (r *relay) note(caller net.Conn) (forget func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.callers[caller] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.callers, caller)
	}
}

func (r *relay) accept(l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		r.network.relays.Go(func() { r.serve(conn) })
	}
}

func (r *relay) serve(caller net.Conn) {
	n := r.network
	defer caller.Close()
	defer r.note(caller)()
	defer context.AfterFunc(n.ctx, func() { caller.Close() })()

	// The first connections come before the cluster's pids are known, so ask only once it matters.
	inode := socket(caller.RemoteAddr().(*net.TCPAddr).AddrPort(), caller.LocalAddr().(*net.TCPAddr).AddrPort())
	from := sync.OnceValue(func() string { return n.owner(inode) })
	there := func() {
		if n.anyCut() {
			n.await(link{from(), r.node})
		}
	}
	back := func() {
		if n.anyCut() {
			n.await(link{r.node, from()})
		}
	}

	there()
	back()
	target, err := net.Dial("tcp4", r.target)
	if err != nil {
		r.mirror()
		return
	}
	defer context.AfterFunc(n.ctx, func() { target.Close() })()
	var replies sync.WaitGroup
	replies.Go(func() {
		n.pump(caller, target, back, func() string { return r.node })
		r.mirror() // if the node died, refuse before the caller learns of it and dials again
		caller.Close()
	})
	n.pump(target, caller, there, from)
	target.Close()
	replies.Wait()
}

// pump copies until either side ends. The end of the stream waits for the link too.
func (n *Network) pump(dst, src net.Conn, awaitLink func(), sender func() string) {
	line := delayLine{dst: dst}
	defer line.close()
	buf := make([]byte, 64<<10)
	for {
		size, err := src.Read(buf)
		awaitLink()
		if err != nil {
			return
		}
		if err := line.write(buf[:size], n.delay(sender, size)); err != nil {
			return
		}
	}
}
