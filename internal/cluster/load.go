package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/placement"
	"paddock/internal/base/threads"
	"paddock/internal/base/version"
)

const (
	loadTimeout = time.Second
	// linkTimeout is how long a node tries to reach the others that it was asked about.
	linkTimeout = loadTimeout / 2
	// loadGap spaces the questions, since a thousand at once would delay this machine's commits.
	loadGap = 500 * time.Microsecond
)

// A Load is what one node is doing.
type Load struct {
	OpenTenants int          `json:"open_tenants,omitempty"`
	StandingBy  int          `json:"standing_by,omitempty"`
	OnTwoDisks  int          `json:"on_two_disks,omitempty"` // tenants that have long lacked the full head that the record asks for
	Repairing   int          `json:"repairing,omitempty"`
	Unprotected int          `json:"unprotected,omitempty"`
	Moving      int          `json:"moving,omitempty"`
	Unsaved     int          `json:"unsaved,omitempty"`   // tenants whose checkpoints are failing
	LogUsed     float64      `json:"log_used,omitempty"`  // the share of the log's limit
	Isolated    bool         `json:"marooned,omitempty"`  // others reach storage, and it doesn't
	Starting    bool         `json:"starting,omitempty"`  // a worker that takes no clients yet
	Unchecked   bool         `json:"unchecked,omitempty"` // a worker that takes them, but hasn't got through its checks of storage
	CommitsPerS float64      `json:"commits_per_s,omitempty"`
	P50Ms       float64      `json:"p50_ms,omitempty"`
	P99Ms       float64      `json:"p99_ms,omitempty"`
	Contended   []string     `json:"contended,omitempty"` // some tenants whose transactions queue for the write turn
	Hottest     []TenantLoad `json:"hottest,omitempty"`   // the busiest few, the busiest first

	Drawn map[string]placement.Drawn `json:"drawn,omitempty"` // its tenants whose callers are nearer to another worker, by that

	WrongStorage string `json:"wrong_storage,omitempty"` // why the worker takes its storage for another's
	Disk         string `json:"disk,omitempty"`          // what is wrong with the worker's disk
	Unwitnessed  string `json:"unwitnessed,omitempty"`   // why a crash would leave the worker with no proof of its disk
	Certificate  string `json:"certificate,omitempty"`   // why the one that the worker shows its clients is out of date

	CertificateExpiring string `json:"certificate_expiring,omitempty" leveltest:"zero"` // when it soon will be

	KeyTroubles map[string]string `json:"key_troubles,omitempty" leveltest:"zero"` // why some tenants' keys couldn't be had lately, by tenant
	Damaged     map[string]string `json:"damaged,omitempty" leveltest:"zero"`      // what is wrong with some heads, by their names in storage
	Loans       api.Loans         `json:"loans,omitzero" leveltest:"zero"`

	Directory lease.DirectoryID `json:"directory,omitempty"` // a worker's
	Waiting   []string          `json:"waiting,omitempty"`   // some of the tenants that wait because of a loss

	// Start names this start of a worker, and Needs the starts of others that hold its tenants' replicas.
	Start uint64            `json:"start,omitempty"`
	Needs map[string]uint64 `json:"needs,omitempty"`

	Unheard map[string]bool `json:"unheard,omitempty"` // the workers that it stands by with, and takes for down
	Beside  map[string]int  `json:"beside,omitempty"`  // its tenants with a standby in its own zone, by the smallest domain that holds both

	// FailedMigrations has, by name, the latest attempt at each migration that has failed on one of a worker's tenants.
	FailedMigrations map[string]uint64 `json:"failed_migrations,omitempty"`

	// Filled in by this package.
	ClientUses map[string]api.ClientUse `json:"client_uses,omitempty"` // that the record may lack

	// Why other nodes would refuse this one's certificate, or when they soon will.
	PeerCertificate         string `json:"peer_certificate,omitempty" leveltest:"zero"`
	PeerCertificateExpiring string `json:"peer_certificate_expiring,omitempty" leveltest:"zero"`

	Unreached  []string    `json:"unreached,omitempty"` // only from [Node.LoadsAndLinks]
	Leaving    bool        `json:"leaving,omitempty"`   // it is draining or stopping, which views show only later
	Levels     level.Range `json:"levels"`              // of its release
	Level      level.Level `json:"level"`               // at which it runs
	Version    string      `json:"version,omitempty"`
	CPU        float64     `json:"cpu"`         // cores in use lately
	CPUSeconds float64     `json:"cpu_seconds"` // since the process started
	Cores      float64     `json:"cores"`       // that it may use

	Taken float64       `json:"taken,omitempty" leveltest:"zero"` // those of its other cores that haven't lately been idle
	Queue time.Duration `json:"queue,omitempty" leveltest:"zero"` // for which short work has waited for a core, on average, in each of the last few seconds
}

// A TenantLoad is one tenant's share of a [Load].
type TenantLoad struct {
	Name        string  `json:"name"`
	CommitsPerS float64 `json:"commits_per_s"`
}

// Serves says whether the worker is enrolled, and storage has passed its latest check.
func (b *Binding) Serves() bool { return b.Confirmed() && b.node.Start() != 0 }

// ReportLoad has measure called whenever another node asks for this one's load. Until then a
// worker says that it is starting.
func (n *Node) ReportLoad(measure func() Load) { n.loads.measure.Store(&measure) }

// Loads asks every member for its load, and leaves out those that don't answer within a second.
// Asking the nodes themselves costs nothing while nobody looks, and works without the coordinator.
func (n *Node) Loads(ctx context.Context) (map[string]Load, error) { return n.askLoads(ctx, nil) }

// LoadsAndLinks also has each worker try to reach every store, and each coordinator the other coordinators.
func (n *Node) LoadsAndLinks(ctx context.Context) (map[string]Load, error) {
	named := func(role Role) []byte {
		var names []string
		for _, m := range n.View().WithRole(role) {
			names = append(names, m.Name)
		}
		return encode(names)
	}
	return n.askLoads(ctx, map[Role][]byte{Worker: named(Store), Coordinator: named(Coordinator)})
}

// askLoads takes, for the members of each role, the encoded names of the nodes that they are to try.
func (n *Node) askLoads(ctx context.Context, links map[Role][]byte) (map[string]Load, error) {
	var (
		mu    sync.Mutex
		wg    sync.WaitGroup
		loads = map[string]Load{}
	)
	for i, m := range n.View().Members {
		wg.Go(func() {
			ctxtime.Sleep(ctx, time.Duration(i)*loadGap)
			asking, cancel := context.WithTimeout(ctx, loadTimeout)
			defer cancel()
			if load, err := n.loadOf(asking, m.Name, links[m.Role]); err == nil {
				mu.Lock()
				defer mu.Unlock()
				loads[m.Name] = load
			}
		})
	}
	wg.Wait()
	return loads, ctx.Err()
}

// WorkLoads asks only the given workers, and leaves out those that don't answer within a second.
func (n *Node) WorkLoads(ctx context.Context, workers []string) map[string]placement.Load {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return parallel.Answers(workers, func(name string) (placement.Load, error) {
		load, err := n.loadOf(ctx, name, nil)
		return load.Work(), err
	})
}

// Work returns the part of a worker's load that decides where tenants go.
func (l Load) Work() placement.Load {
	w := placement.Load{OpenTenants: l.OpenTenants, CommitsPerS: l.CommitsPerS, Drawn: l.Drawn, CPU: l.CPU, Cores: l.Cores, Taken: l.Taken, Queue: l.Queue}
	for _, hot := range l.Hottest {
		w.Hottest = append(w.Hottest, hot.CommitsPerS)
	}
	return w
}

func (n *Node) loadOf(ctx context.Context, name string, links []byte) (load Load, _ error) {
	reply, err := n.peers.Call(ctx, name, peer.Load, links)
	if err != nil {
		return load, err
	}
	err = decode("a node's load", reply, &load)
	return load, err
}

var processStart = time.Now()

type loadMeter struct {
	measure atomic.Pointer[func() Load]

	mu           sync.Mutex
	older, newer cpuSample
	taken        float64
	queues       [3]time.Duration // the latest first
}

type cpuSample struct{ age, used time.Duration }

func (n *Node) tellLoad(r *peer.Request) error {
	var links []string
	if len(r.Body) > 0 {
		if err := decode("the nodes to try", r.Body, &links); err != nil {
			return err
		}
	}
	m := &n.loads
	load := (*m.measure.Load())()
	load.Unreached = n.unreached(r.Context(), links)
	load.Version, load.Leaving = version.String(), n.member().Draining()
	load.ClientUses = n.clientUses.report()
	load.PeerCertificate, load.PeerCertificateExpiring = n.session.identity.Judge(time.Now())
	load.Levels, load.Level = n.Level().Range, n.Level().Now()
	cores := n.CoreLoad()
	load.CPU, load.Cores, load.Taken, load.Queue, load.CPUSeconds = cores.CPU, cores.Cores, cores.Taken, cores.Queue, cpuTime().Seconds()
	return r.Reply(encode(load))
}

// CoreLoad returns what this node's load says of its cores.
func (n *Node) CoreLoad() placement.Load {
	load := placement.Load{CPU: n.loads.coresInUse(cpuSample{time.Since(processStart), cpuTime()}), Cores: float64(threads.Cores())}
	load.Taken, load.Queue = n.loads.crowding()
	return load
}

func cpuTime() time.Duration {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for a bad argument
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

// unreached returns the nodes that don't answer now. What the transport remembers wouldn't do, since it notices a cut only on a link in use.
func (n *Node) unreached(ctx context.Context, names []string) []string {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == n.config.Name })
	answers := parallel.Answers(others, func(name string) ([]byte, error) { return n.peers.Call(ctx, name, peer.Time) })
	return slices.DeleteFunc(others, func(name string) bool { _, answered := answers[name]; return answered })
}

// coresInUse averages over at least two seconds, however often it is asked.
func (m *loadMeter) coresInUse(now cpuSample) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.age-m.newer.age >= 2*time.Second {
		m.older, m.newer = m.newer, now
	}
	return float64(now.used-m.older.used) / float64(max(now.age-m.older.age, 1))
}

// endWindow is called every second. It averages the cores that were taken over about five.
func (m *loadMeter) endWindow(taken float64, queue time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.taken += (taken - m.taken) / 5
	copy(m.queues[1:], m.queues[:])
	m.queues[0] = queue
}

// crowding takes the shortest of the last queues, so that a pause or a burst doesn't count.
func (m *loadMeter) crowding() (taken float64, queue time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.taken, slices.Min(m.queues[:])
}
