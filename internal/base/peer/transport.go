// Package peer carries messages and calls between nodes, over mutual TLS.
//
// Two nodes share up to three connections, one for each lane: heartbeats, ordinary traffic, and bulk
// transfers. Each is made on demand, used in both directions, and closed when long idle. Senders
// only append to a connection's queue, and the loop writes whatever is waiting at the end of its round, so a
// peer that is slow, paused or cut off holds up nobody else.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/crew"
	"paddock/internal/base/health"
	"paddock/internal/base/level"
)

var (
	// ErrNotSent means that no handler has seen the call, and none ever will.
	ErrNotSent = errors.New("the call was not sent")
	// ErrBroken means that the connection broke, or the peer fell silent, before the reply ended.
	ErrBroken = errors.New("the connection to the peer broke")
)

// A RemoteError is the error that a peer's handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Config describes one node's transport.
type Config struct {
	Identity *Identity
	Listen   string
	// Nodes refuse each other if the numbers of their clusters differ, or if either can't run at the cluster's level.
	Cluster uint64
	// Level hears what the peers know of that, and is told to them. It is optional.
	Level *level.Tracker
	// Resolve is asked for a node's address before every dial. It must not block.
	Resolve func(node string) (addr string, ok bool)
	// Holder, if set, answers [Namesake]. It must not block.
	Holder func(node string) Holder
	Doubt  *Doubt // optional
	// Domain, if set, returns a node's failure domain. It must not block.
	Domain func(node string) string
	// Superseded, if set, hears that a peer has met a later process of this node's name, and will never
	// talk to this one again.
	Superseded func()
	// Rewound, if set, hears that this process has been put back to a snapshot, and that a peer will never talk to it again.
	Rewound func()
	Metrics prometheus.Registerer // optional
	Logger  *slog.Logger          // optional
}

// A Transport is one node's end of all its connections. It is safe for concurrent use.
type Transport struct {
	arriving, maxArriving atomic.Int64 // bytes of large bodies

	health.Monitor

	name     string
	start    uint64
	cluster  uint64
	ordinal  atomic.Uint64
	level    *level.Tracker
	tls      *tls.Config
	listener net.Listener
	dialer   net.Dialer
	resolve  func(string) (string, bool)
	holder   func(string) Holder
	doubt    *Doubt // or nil
	log      *slog.Logger
	metrics  metrics

	started time.Time
	beating []*conn // that may hold a heartbeat; see [Transport.Beat]
	traffic Traffic

	superseded, rewound func()

	receivers [kindCount]atomic.Pointer[func(string, [][]byte)]
	handlers  [kindCount]atomic.Pointer[func(*Request)]
	crew      *crew.Crew[*Request]

	ctx  context.Context // ends at Close
	stop context.CancelFunc

	mu      sync.RWMutex
	remotes map[string]*remote
	conns   map[*conn]struct{} // all that have finished their handshake
}

// Listen starts a transport. Until a kind has a receiver or a handler, its messages are dropped and
// its calls fail with [ErrNotSent].
func Listen(c Config) (*Transport, error) {
	// TCP keep-alives would cost packets on every idle connection. See activity for what replaces them.
	listener, err := (&net.ListenConfig{KeepAlive: -1, Control: tuneSocket}).Listen(context.Background(), "tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for other nodes: %w", err)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Superseded == nil {
		c.Superseded = func() {}
	}
	if c.Rewound == nil {
		c.Rewound = func() {}
	}
	t := &Transport{
		name:       c.Identity.name,
		start:      max(rand.Uint64(), 1),
		cluster:    c.Cluster,
		level:      cmp.Or(c.Level, level.NewTracker(level.Own.Range)),
		tls:        c.Identity.TLS(),
		listener:   listener,
		dialer:     net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: tuneSocket},
		resolve:    c.Resolve,
		holder:     c.Holder,
		doubt:      c.Doubt,
		log:        c.Logger,
		metrics:    newMetrics(c.Metrics),
		crew:       crew.New((*Request).run),
		remotes:    map[string]*remote{},
		started:    time.Now(),
		superseded: c.Superseded,
		rewound:    c.Rewound,
		conns:      map[*conn]struct{}{},
	}
	t.Monitor = health.Monitor{Table: health.New(t.name, c.Domain), Clock: t.Now, Ping: t.ping}
	t.ctx, t.stop = context.WithCancel(context.Background())
	if t.doubt != nil {
		t.doubt.inquirer = inquirer{newInquirer(c).Transport, t.start}
	}
	go t.accept()
	go t.watch()
	return t, nil
}

// Name returns this node's name.
func (t *Transport) Name() string { return t.name }

// Addr returns the address that the transport listens on.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Close breaks every connection, and cancels the handlers that are running.
func (t *Transport) Close() error {
	t.stop()
	err := t.listener.Close()
	for _, c := range t.connections() {
		c.close(net.ErrClosed)
	}
	t.crew.Dismiss()
	return err
}

// Send queues one message, made of the parts, and never blocks. False means that it was dropped.
// Messages of one kind to one peer arrive in order, but a broken connection loses some.
func (t *Transport) Send(to string, k Kind, parts ...[]byte) bool {
	return t.send(to, k, parts, atOnce)
}

// SendUnhurried is like [Transport.Send], but the message waits up to 400 ms to share a packet with
// whatever else goes to that peer.
func (t *Transport) SendUnhurried(to string, k Kind, parts ...[]byte) bool {
	return t.send(to, k, parts, withCompany)
}

func (t *Transport) send(to string, k Kind, parts [][]byte, when departure) bool {
	c, err := t.link(to, k.lane()).connection()
	if err != nil || totalSize(parts) > MaxMessage || !c.sendMessage(k, parts, when) {
		t.metrics.dropped.Inc()
		return false
	}
	return true
}

// OnMessages has receive called with all the messages of kind k that one read brought. It runs on
// the loop, and must not block. The bytes are valid until it returns.
func (t *Transport) OnMessages(k Kind, receive func(from string, batch [][]byte)) {
	t.receivers[k].Store(&receive)
}

// A remote is what a transport keeps about one other node.
type remote struct {
	links  [laneCount]link
	starts starts // guarded by the transport's mutex
}

func (t *Transport) link(node string, l lane) *link {
	t.mu.RLock()
	r := t.remotes[node]
	t.mu.RUnlock()
	if r != nil {
		return &r.links[l]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	r = t.remotes[node]
	if r == nil {
		r = new(remote)
		for i := range laneCount {
			r.links[i] = link{t: t, node: node, lane: i}
		}
		t.remotes[node] = r
	}
	return &r.links[l]
}

func (t *Transport) accept() {
	for t.ctx.Err() == nil {
		raw, err := t.listener.Accept()
		if err == nil {
			go t.admit(raw)
		} else if t.ctx.Err() == nil {
			t.log.Warn("can't accept a peer's connection", "error", err)
			time.Sleep(tick)
		}
	}
}

func (t *Transport) admit(raw net.Conn) {
	ch, err := t.handshake(t.ctx, raw, "", mainLane) // only the dialler's lane counts
	if err != nil {
		t.log.Debug("refused a connection", "error", err) // the dialler reports it
		return
	}
	if ch.remote.start == 0 {
		t.answerInquiry(ch)
		return
	}
	c := newConn(t.link(ch.remote.name, ch.remote.lane))
	current := c.link.current.Load()
	doubted := !t.Health().Reachable(ch.remote.name) || current != nil && current.dialIsLate()
	if c.open(ch) == nil {
		c.link.adopt(c, doubted)
	}
}

// track marks a connection open, unless it is refused. It returns the connections to an earlier
// process of the same name.
func (t *Transport) track(c *conn) (outdated []*conn, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	replaces, err := t.remotes[c.link.node].starts.admit(c.remote.start, c.remote.ordinal, c.began, time.Now())
	if err := cmp.Or(err, t.ctx.Err()); err != nil {
		return nil, err
	}
	if c.age, err = t.remotes[c.link.node].starts.checkAge(c.remote.start, c.remoteAge, c.began.Sub(t.started)); err != nil {
		return nil, err
	}
	if replaces {
		for old := range t.conns {
			if old.link.node == c.link.node {
				outdated = append(outdated, old)
			}
		}
	}
	t.Health().Connected(c.link.node)
	close(c.opened)
	t.conns[c] = struct{}{}
	t.metrics.connections.Set(float64(len(t.conns)))
	return outdated, nil
}

func (t *Transport) untrack(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.conns, c)
	t.metrics.connections.Set(float64(len(t.conns)))
}

// Company returns the nodes that have a connection open to this one, whoever dialled it, in order.
func (t *Transport) Company() (nodes []string) {
	for _, c := range t.connections() {
		nodes = append(nodes, c.link.node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (t *Transport) connections() []*conn {
	t.mu.RLock()
	defer t.mu.RUnlock()
	all := make([]*conn, 0, len(t.conns))
	for c := range t.conns {
		all = append(all, c)
	}
	return all
}
