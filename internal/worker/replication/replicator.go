// Package replication runs the lease protocol for one worker: it connects a [protocol.Node] to real
// sockets, a real log, storage and time, and gives the layers above blocking calls.
//
// One mutex guards the node. Nothing waits while it is held: sends and log writes only copy bytes,
// and reads of the log, calls to storage and answers to clients all happen outside it.
package replication

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/clock"
	"paddock/internal/base/crew"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/loop"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/pace"
	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
	"paddock/internal/base/witness"
	"paddock/internal/storage"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/replication/wal"
)

// The protocol's values that callers meet.
type (
	// Worker is one member of the fleet.
	Worker = protocol.Worker
	// Status is a summary of what the worker holds.
	Status = protocol.Status
	// Elsewhere is the error for a tenant that another worker writes.
	Elsewhere = protocol.Elsewhere
	// Recipient is whoever may finish an answer's wait.
	Recipient = protocol.Recipient
	// Statement is a request that a read lease may cover.
	Statement = protocol.Statement
	// Stall is why a tenant can't be taken over.
	Stall = protocol.Stall
	// Loss is the error for a tenant that waits, since to go on could lose commits.
	Loss = protocol.Loss
)

// The protocol's errors.
var (
	ErrNoTenant    = protocol.ErrNoTenant
	ErrUnavailable = protocol.ErrUnavailable
	ErrStopped     = protocol.ErrStopped
	ErrBacklog     = protocol.ErrBacklog
)

// Config describes a worker's replication.
type Config struct {
	Node, Domain string
	Dir          string            // the log lives in Dir/log
	Directory    lease.DirectoryID // of Dir
	Standbys     int               // for each tenant; 0 means two
	LogBytes     int64             // the log's limit
	MaxReplicas  int               // as in [protocol.Config]
	Peers        *peer.Transport
	Storage      storage.Storage
	Reopens      bool // Storage supports Reopen

	// These are as in [protocol.Config].
	InTerm func() bool
	Carry  func(settings, seen []byte) []byte

	// These are called in order, one at a time, and may call back into the replicator.
	Opened  func(*Tenure) // a new tenure, asked for or not
	Stopped func(*Tenure) // a tenure is over
	Hurry   func(*Tenure) // a checkpoint is wanted: the log is long, or only a checkpoint can commit

	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Replicator is safe for concurrent use.
type Replicator struct {
	cfg         Config
	log         *wal.Log
	witness     *witness.File
	unwitnessed error // why there is none
	metrics     *metrics
	notices     *notices
	crew        *crew.Crew[func()] // calls storage, and reads the log. A failover would otherwise grow four new stacks for each tenant
	ctx         context.Context    // ends at Close
	stop        context.CancelFunc
	ticking     sync.Once
	givingUp    sync.Once
	starting    sync.Once     // at the first fsync
	started     chan struct{} // closed by that
	readers     chan struct{} // a place for each read of the log that the protocol has under way
	openings    sync.Map      // *opening, by tenant
	sync        *loop.Task    // starts one fsync for all that a round of the loop has written
	ask         *loop.Task    // likewise confirms all its reads
	onDisk      atomic.Uint64 // the offset up to which the log is synced

	guard   // for the rest
	node    *protocol.Node
	inbound protocol.Message
	nudger  nudger
}

// An opening is the wait for one tenant, shared by all its callers.
type opening struct {
	rank   pace.Rank // of the first
	done   chan struct{}
	tenure *Tenure
	err    error
}

// Start recovers the worker's log and joins the protocol. From then on, a log that can't be written
// or read ends the process, since a replica that lives must never forget.
func Start(cfg Config) (*Replicator, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	r := &Replicator{cfg: cfg, readers: make(chan struct{}, maxReaders), started: make(chan struct{})}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.crew = crew.New(func(work func()) { work() })

	if r.witness, r.unwitnessed = witness.Open(cfg.Node, uint64(cfg.Directory)); r.unwitnessed != nil {
		cfg.Logger.Warn(witness.Lacking, "error", r.unwitnessed)
	}
	found := protocol.NewRecovery(r.witness.Found())
	var err error
	r.log, err = wal.Open(wal.Config{
		Dir: filepath.Join(cfg.Dir, "log"), Secret: uint64(cfg.Directory), Synced: r.synced, Timed: r.timed, Failed: r.fatal,
		Stuck: func(err error) {
			<-r.started
			r.giveUp(err)
		},
	}, wal.Replay{
		Entry: func(offset uint64, entry []byte) error { return found.Add(ref(offset, len(entry)), entry) },
		Damage: func(offset uint64) {
			found.Damage()
			cfg.Logger.Error("the log is damaged, so this worker may lack commits that the others have; check its disk", "offset", offset)
		},
	})
	if err != nil {
		return nil, errors.Join(err, r.witness.Close())
	}
	r.ask = loop.NewTask(func() { r.do(r.node.Ask) })
	r.sync = loop.NewTask(func() {
		select {
		case <-r.started:
			r.log.Sync()
		default: // the first is Start's, since it must cover all that the new node writes
		}
	})
	if r.nudger.timer, err = loop.NewTimer(func() { r.post(r.nudge) }); err != nil {
		return nil, errors.Join(err, r.log.Close(), r.witness.Close())
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // documented never to fail
	r.node = protocol.New(protocol.Config{
		Name: cfg.Node, Domain: cfg.Domain, Directory: cfg.Directory, Standbys: cmp.Or(cfg.Standbys, 2), LogLimit: cfg.LogBytes,
		Reopens: cfg.Reopens, MaxReplicas: cfg.MaxReplicas, Carry: cfg.Carry, InTerm: cfg.InTerm, Uptime: clock.Uptime,
		Rand: rand.New(rand.NewChaCha8(seed)),
	}, protocol.Env{Network: &network{peers: cfg.Peers}, Disk: disk{r}, Heads: heads{r}, Host: host{r}, Health: cfg.Peers.Health()}, found, protocol.Offset(r.log.End()))
	r.node.GiveWayTo(func() pace.Outcome { return pace.Clients.Outcome(pace.Failover) })
	r.metrics = newMetrics(cfg.Metrics, r.Status)
	r.notices = newNotices(r.ctx)
	r.log.Sync()
	<-r.started
	go r.scrub()

	cfg.Peers.OnMessages(peer.Replication, r.receive)
	cfg.Peers.OnMessages(peer.Heartbeat, r.receiveHeartbeats)
	return r, nil
}

// reviewStep is how many replicas take about 40 µs to look over.
const reviewStep = 32

func (r *Replicator) tick() {
	for range pulse.Every(r.ctx, protocol.TickInterval) {
		r.do(func() {
			r.cfg.Peers.FlushBeats()
			r.node.Tick(r.cfg.Peers.Now())
		})
		r.doInSteps(protocol.TickInterval/4, func() bool { return r.node.ReviewAhead(reviewStep) })
	}
}

func (r *Replicator) synced(upTo uint64) {
	r.starting.Do(func() { // what the last start's witness proved is now on disk (P2)
		if err := r.witness.Set(olddisk.Position{Start: r.node.Start(), Count: upTo}); err != nil {
			r.fatal(err)
		}
		close(r.started)
	})
	r.witness.Raise(upTo) // P1: before anything relies on this fsync
	r.metrics.syncs.Inc()
	r.onDisk.Store(upTo)
	r.post(func() {
		r.node.Synced(protocol.Offset(upTo))
		r.disarmNudge()
	})
}

// Unwitnessed says why a crash would leave this worker with no proof of its log, or returns nil.
func (r *Replicator) Unwitnessed() error { return r.unwitnessed }

// Grow lengthens the log beyond every copy that has been made of it, and returns its end once that is on disk.
func (r *Replicator) Grow(ctx context.Context) (uint64, error) {
	var end protocol.Offset
	if !r.do(func() { end = r.node.GrowLog() }) {
		return 0, ErrStopped
	}
	return uint64(end), r.awaitDisk(ctx, end)
}

// Branch names the note that belongs to the log.
func (r *Replicator) Branch() (branch uint64) {
	r.do(func() { branch = r.node.Branch() })
	return branch
}

// Check holds the log to the latest [Replicator.Grow] that was noted for its branch. Until then, what the start found in it counts as
// lost. It returns once the verdict is on disk, which must come before any further note.
func (r *Replicator) Check(ctx context.Context, noted uint64) error {
	var end protocol.Offset
	if !r.do(func() {
		var wentBack bool
		if wentBack, end = r.node.CheckLog(protocol.Offset(noted)); wentBack {
			r.cfg.Logger.Error("the log is damaged or an earlier copy, so this worker may lack commits that the others have; check its disk", "noted", noted)
		}
	}) {
		return ErrStopped
	}
	return r.awaitDisk(ctx, end)
}

func (r *Replicator) awaitDisk(ctx context.Context, end protocol.Offset) error {
	for r.onDisk.Load() < uint64(end) {
		if !ctxtime.Sleep(ctx, protocol.TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *Replicator) timed(sync time.Duration) { r.cfg.Peers.Health().Waited(health.Disk, sync) }

func (r *Replicator) fatal(err error) {
	r.cfg.Logger.Error("stopping, because the log's disk has failed; repair or empty it, and start again", "error", err)
	os.Exit(1)
}

// giveUp ends the process for a log that may still take writes. Only this process knows how far each replica went, and
// it may hold the last copy of a deleted file. So it first leaves both for the next start.
func (r *Replicator) giveUp(err error) {
	r.givingUp.Do(func() {
		time.AfterFunc(lastWords, func() { r.fatal(err) })
		r.fatal(errors.Join(err, r.Close()))
	})
}

func (r *Replicator) receive(from string, batch [][]byte) {
	r.do(func() {
		for _, b := range batch {
			if err := r.inbound.Decode(level.Unpose(b)); err != nil {
				r.cfg.Logger.Warn("dropped a replication message", "from", from, "error", err)
				continue
			}
			r.node.Receive(from, &r.inbound)
		}
		r.disarmNudge()
	})
}

func (r *Replicator) receiveHeartbeats(from string, batch [][]byte) {
	var h health.Heartbeat
	if err := h.Decode(batch[len(batch)-1]); err != nil {
		r.cfg.Logger.Warn("dropped a heartbeat", "from", from, "error", err)
		return
	}
	r.cfg.Peers.Health().Hear(from, h)
}

// SetFleet gives the workers that are known, and the names that were removed for good. The
// replicator takes nothing over by itself before the first call.
func (r *Replicator) SetFleet(workers []Worker, removed []string) {
	r.do(func() {
		r.node.SetFleet(workers, removed)
		r.ticking.Do(func() {
			r.node.Tick(r.cfg.Peers.Now()) // or a deadline that is set before the first tick would count from the process's start
			go r.tick()
		})
	})
}

// SetFullHeads says whether the tenants that this worker writes should commit on all three members.
func (r *Replicator) SetFullHeads(on bool) { r.do(func() { r.node.SetFullHeads(on) }) }

// Open returns this worker's tenure of the tenant, taking the tenant over if it is cold, or if its
// writer has failed and this worker is next. Otherwise it fails with [*Elsewhere], [*Loss],
// [ErrNoTenant] or [ErrUnavailable]. If ctx ends first, the work goes on.
func (r *Replicator) Open(ctx context.Context, tenant string) (*Tenure, error) {
	return r.await(ctx, tenant, func() { r.node.Open(tenant) })
}

// Take takes the tenant over from the given lease, and returns once it serves. It fails if a later
// lease exists, so an order that arrives late does nothing.
func (r *Replicator) Take(ctx context.Context, tenant string, from lease.Number) (*Tenure, error) {
	t, err := r.await(ctx, tenant, func() { r.node.Take(tenant, from) })
	if err != nil {
		return nil, err
	}
	return t, t.Await(ctx, 0, false)
}

// OpenWaiting opens a tenant, and reports whether it waited. With consent, one that waits goes on with
// what is left of it, and the call returns once it serves or is gone.
func (r *Replicator) OpenWaiting(ctx context.Context, tenant string, consent bool) (waited bool, _ error) {
	defer r.post(func() { r.node.WithdrawConsent(tenant) })
	for {
		var t *Tenure
		var err error
		if waited {
			t, err = r.await(ctx, tenant, func() { r.node.AcceptLoss(tenant) })
		} else {
			t, err = r.Open(ctx, tenant)
		}
		if err == nil {
			err = t.Await(ctx, 0, false)
		}
		_, elsewhere := errors.AsType[*Elsewhere](err)
		if err == nil || elsewhere || errors.Is(err, ErrNoTenant) {
			return waited, nil
		}
		if _, ok := errors.AsType[*Loss](err); ok {
			if waited = true; !consent {
				return true, nil
			}
		}
		if !ctxtime.Sleep(ctx, protocol.TickInterval) {
			return waited, err
		}
	}
}

func (r *Replicator) await(ctx context.Context, tenant string, ask func()) (*Tenure, error) {
	shared, _ := r.openings.LoadOrStore(tenant, &opening{done: make(chan struct{}), rank: pace.RankOf(ctx)})
	o := shared.(*opening)
	r.post(ask)
	select {
	case <-o.done:
		return o.tenure, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.ctx.Done():
		return nil, ErrUnavailable
	}
}

// Locate says who writes the tenant, and opens nothing. The route has no writer if the tenant is cold,
// or its writer has failed.
func (r *Replicator) Locate(ctx context.Context, tenant string) (lease.Route, error) {
	var route lease.Route
	err := r.wait(ctx, func(done func(error)) {
		r.node.Locate(tenant, func(found lease.Route, err error) {
			route = found
			done(err)
		})
	})
	if err != nil {
		return lease.Route{}, err
	}
	return route, nil
}

// Route returns the tenant's route if this worker is one of its members. It is only a hint.
func (r *Replicator) Route(tenant string) (route lease.Route) {
	r.do(func() { route = r.node.Route(tenant) })
	return route
}

// Holds is [protocol.Node.Holds].
func (r *Replicator) Holds(tenant string) (holds bool) {
	r.do(func() { holds = r.node.Holds(tenant) })
	return holds
}

// Status counts what the worker holds. Ten thousand tenants take 10 ms, so it lets commits pass meanwhile.
func (r *Replicator) Status() Status {
	const step = 512
	var statusCount *protocol.StatusCount
	if !r.do(func() { statusCount = r.node.StatusCount() }) {
		return Status{}
	}
	for more := true; more && r.do(func() { more = statusCount.Count(step) }); {
		time.Sleep(time.Millisecond / 2)
	}
	return statusCount.Status
}

// Inheritance returns about how many tenants this worker would take over, at most, if one other failed.
func (r *Replicator) Inheritance() (tenants int) {
	r.do(func() { tenants = r.node.Inheritance() })
	return tenants
}

// Revive begins to open a tenant, as a request would, and doesn't wait.
func (r *Replicator) Revive(tenant string) { r.post(func() { r.node.Open(tenant) }) }

// Missing returns those of the replicas that this worker doesn't hold, each with whether it must have had
// it on disk. It has then lost it, or dropped it for a later lease.
func (r *Replicator) Missing(ids []lease.ReplicaID) (map[lease.ReplicaID]bool, error) {
	missing := map[lease.ReplicaID]bool{}
	if !r.do(func() {
		for _, id := range ids {
			if held, lost := r.node.Trace(id); !held {
				missing[id] = lost
			}
		}
	}) {
		return nil, ErrUnavailable
	}
	return missing, nil
}

// Close leaves the protocol with no word to the others, and closes the log. That then needs no witness.
func (r *Replicator) Close() error {
	if !r.do(func() { r.node.Stop(); r.closed.Store(true) }) {
		return nil
	}
	r.stop()
	r.crew.Dismiss()
	if err := r.log.Close(); err != nil {
		return err // the witness stays locked until the process ends
	}
	return errors.Join(r.nudger.timer.Close(), r.witness.Erase(), r.witness.Close())
}
