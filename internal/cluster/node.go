// Package cluster is what the nodes know together: who the members are, how loaded they are, and the
// cluster record.
//
// Members hold sessions in etcd, and the record lives in storage. Each node caches both on its disk,
// and nothing here makes a node wait for etcd.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/witness"
)

// A Node is this process's place in the cluster.
type Node struct {
	config  Config
	exit    func(int)
	lock    *flock.Flock
	label   label // of a worker's directory, as it was at the start
	hadLog  bool  // the directory held a log at the start
	peers   *peer.Transport
	session *session
	loads   loadMeter
	records atomic.Pointer[Records]
	view    feed[View]

	clock clock.Clock // of a worker
	term  term

	endings    endings
	clientUses clientUses

	// Versions of the record: the last that etcd announced, and the last that this node wrote.
	announcedRecord, writtenRecord atomic.Uint64
	// followedAt is when it was last known to be hearing etcd's announcements.
	followedAt atomic.Pointer[time.Time]

	recordNews chan struct{} // announcedRecord has changed
	changed    chan struct{} // the view needs building again
	ready      chan struct{}
	markReady  func()

	ctx   context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu        sync.Mutex
	self      Member
	nodeTable *nodeTable
	live      bool
	synced    bool // the node table has been filled from the coordinator or the cache
}

// Join takes the node's directory, listens for other nodes, and announces the node in the background.
func Join(c Config) (*Node, error) {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Metrics = cmp.Or(c.Metrics, prometheus.NewRegistry())
	c.Level = cmp.Or(c.Level, level.NewTracker(level.Own.Range))
	identity, err := c.Identity()
	if err := errors.Join(CheckName(c.Name), err); err != nil {
		return nil, err
	}
	n := &Node{config: c, exit: os.Exit, recordNews: make(chan struct{}, 1), changed: make(chan struct{}, 1), ready: make(chan struct{})}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.term.length = termLength
	used := hasHeldNode(c.Dir)
	if n.lock, err = lockDir(c.Dir); err != nil {
		return nil, err
	}
	if err := n.followLevel(used); err != nil {
		return nil, errors.Join(err, n.lock.Unlock())
	}
	if c.Role == Worker {
		if err := n.ownDir(); err != nil {
			return nil, errors.Join(err, n.lock.Unlock())
		}
	}
	n.view.publish(&View{})
	transport := peer.Config{
		Identity: identity, Cluster: c.Cluster.Number, Level: c.Level, Listen: c.Listen, Resolve: n.resolve, Holder: n.holder, Domain: n.domainOf,
		Superseded: n.superseded, Rewound: n.rewound, Metrics: c.Metrics, Logger: c.Logger,
	}
	directory, started, err := n.takeName(&transport)
	if err == nil {
		n.peers, err = peer.Listen(transport)
	}
	if err != nil {
		return nil, errors.Join(err, n.lock.Unlock())
	}
	n.ReportLoad(func() Load { return Load{Starting: c.Role == Worker} })
	n.peers.Handle(peer.Load, n.tellLoad)
	n.peers.Handle(peer.Time, tellTime)
	n.keepEndings()

	n.self = Member{Name: c.Name, Role: c.Role, Domain: c.Domain, Addr: cmp.Or(c.Advertise, n.peers.Addr()), URL: c.URL, State: CatchingUp, Started: started}
	if c.Role == Worker {
		n.self.State, n.self.Edition = Up, Edition
	}
	if c.Role == Coordinator {
		n.offerNonces(directory)
	}
	var lastKnown []Member
	lastKnown, n.synced = n.loadView()
	n.nodeTable = newNodeTable(lastKnown, n.peers.Health())
	n.markReady = sync.OnceFunc(func() { close(n.ready) })
	n.rebuild()
	n.peers.Handle(peer.Introduce, n.introduce)

	n.session = newSession(n, identity)
	n.registerMetrics()
	n.tasks.Go(n.session.run)
	n.tasks.Go(n.keepView)
	n.tasks.Go(n.saveViews)
	if c.Role != Coordinator { // no commit waits for one
		n.tasks.Go(n.meetPeers)
		n.registerVitals()
		n.tasks.Go(n.takeVitals)
	}
	return n, nil
}

// Close tells the others that this node is down, and closes its transport.
func (n *Node) Close() error {
	n.stop()
	n.tasks.Wait()
	n.endings.Close()
	return errors.Join(n.peers.Close(), n.lock.Unlock())
}

// Peers returns the transport, which finds nodes by the view.
func (n *Node) Peers() *peer.Transport { return n.peers }

// Coordinators returns the names of those that are configured, whether or not they have ever run.
func (n *Node) Coordinators() []string { return n.config.Coordinators }

// View returns the current membership, which always includes this node.
func (n *Node) View() *View { return n.view.current() }

// OnView calls notify now, and then after each change, never concurrently.
func (n *Node) OnView(notify func(*View)) { n.view.subscribe(notify) }

// Ready is closed once the view has come from the coordinator or from the cache.
func (n *Node) Ready() <-chan struct{} { return n.ready }

// AwaitView waits until the node is [Node.Ready], or for limit if the coordinators don't answer and the cache has no view.
func (n *Node) AwaitView(ctx context.Context, limit time.Duration) error {
	select {
	case <-n.ready:
	case <-ctx.Done():
	case <-time.After(limit):
		n.config.Logger.Warn("the coordinators don't answer, so this worker may know of no other yet")
	}
	return ctx.Err()
}

// SetState tells the cluster this node's state. A worker starts as [Up], and others as [CatchingUp].
func (n *Node) SetState(s State) {
	n.change(func() { n.self.State = s })
	parallel.Signal(n.session.news)
}

// SetDrain records the operator's wish that a node have no work, or withdraws it. The wish outlasts
// restarts. It needs [Node.OpenRecord] first.
func (n *Node) SetDrain(ctx context.Context, node string, on bool) error {
	_, err := n.records.Load().Update(ctx, func(r *Record) error {
		r.Draining = slices.DeleteFunc(r.Draining, func(name string) bool { return name == node })
		if on {
			r.Draining = append(r.Draining, node)
		}
		return nil
	})
	n.rebuild()
	return err
}

// resolve prefers what a node has announced to what the configuration says. When that may be out of
// date, either could be the newer, so dials try both.
func (n *Node) resolve(name string) (string, bool) {
	view := n.View()
	m, known := view.Member(name)
	seed, seeded := n.config.Seeds[name]
	if current := view.Live && m.Up(); !known || seeded && !current && rand.N(2) == 0 {
		return seed, seeded
	}
	return m.Addr, true
}

// superseded ends the process at once: a clean stop would announce that the name is down.
func (n *Node) superseded() {
	n.config.Logger.Error("stopping, since another process runs under this node's name: keep only one of the two. Or else this node is being removed with --accept-loss")
	n.exit(1)
}

// rewound ends the process, and leaves the next no proof of its disk, which has gone back too.
func (n *Node) rewound() {
	err := witness.EraseAll()
	n.config.Logger.Error("stopping, since this machine has been put back to a snapshot: empty the node's directory, and start it again", "error", err)
	n.exit(1)
}

func (n *Node) member() Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.self
}

// change runs edit under the mutex, and has the view built again.
func (n *Node) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	parallel.Signal(n.changed)
}

func (n *Node) keepView() {
	settle := time.NewTicker(expiryGrace / 4)
	defer settle.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-settle.C:
			n.settle()
		case <-n.changed:
			n.rebuild()
			// A view costs its subscribers time for each member, and a large cluster starts with as many
			// changes as members. So the larger it is, the more changes go into one view.
			ctxtime.Sleep(n.ctx, time.Duration(len(n.View().Members))*500*time.Microsecond)
		}
	}
}

func (n *Node) settle() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.live && n.nodeTable.settle(n.peers.Now()) {
		parallel.Signal(n.changed)
	}
}

func (n *Node) rebuild() {
	wishes := &Record{}
	var synced bool
	n.view.update(func(old *View) *View {
		if records := n.records.Load(); records != nil {
			wishes = records.Current()
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		synced = n.synced
		view := &View{Members: n.nodeTable.list(n.self, wishes), Live: n.live}
		view.Members = slices.DeleteFunc(view.Members, func(m Member) bool {
			return m.Role == Coordinator && !m.Up() && !slices.Contains(n.config.Coordinators, m.Name) // no longer wanted
		})
		takeOutSlow(view.Members)
		if view.Live == old.Live && slices.EqualFunc(view.Members, old.Members, Member.equal) {
			return old
		}
		return view
	})
	if synced {
		n.markReady()
	}
}

func (n *Node) registerMetrics() {
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_coordinator_reachable",
		Help: "1 if this node holds a session with the coordinator, and 0 if it runs on the last known membership.",
	}, func() float64 {
		if n.View().Live {
			return 1
		}
		return 0
	}))
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_peer_certificate_due",
		Help: "1 if this node's certificate for other nodes, or its authority's, is out of date or soon will be.",
	}, func() float64 {
		if refused, expiring := n.session.identity.Judge(time.Now()); refused+expiring != "" {
			return 1
		}
		return 0
	}))
}
