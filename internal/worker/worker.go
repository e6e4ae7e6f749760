// Package worker puts one worker process together, and takes it apart again.
package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/loan"
	"paddock/internal/base/standstill"
	"paddock/internal/base/threads"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
	"paddock/internal/storage/isolation"
	"paddock/internal/storage/leaselist"
	"paddock/internal/storage/metered"
	"paddock/internal/storage/s3"
	"paddock/internal/store"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/borrower"
	"paddock/internal/worker/chore"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/damage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/notices"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/front/entry"
	"paddock/internal/worker/front/httpapi"
	"paddock/internal/worker/front/router"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/past"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/slow"
	"paddock/internal/worker/tenant"
	"paddock/internal/worker/tenant/balance"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/provision"
)

const (
	// viewWait is how long a worker with no cached membership waits for the coordinators before it
	// serves without them.
	viewWait = 3 * time.Second
	// requestsWait is how long requests under way may take to finish at the end.
	requestsWait = 10 * time.Second
)

// A worker is its parts. They are all set before any client is served, and never change.
type worker struct {
	Config
	budget budget
	disk   diskWatch

	node      *cluster.Node
	storage   storage.Storage
	stores    *store.Client    // nil with S3
	lists     *leaselist.Lists // nil with stores
	bucket    *s3.Storage      // likewise
	binding   *cluster.Binding
	isolation *isolation.Watch
	records   *cluster.Records
	eras      *eras
	cluster   hostCluster
	clock     *clock.Clock
	tokens    *token.Authority
	outbox    *outbox.Outbox
	ledger    *notices.Ledger

	restorer *restore.Restorer
	ring     *keys.Ring

	pages       *pages.Cache
	engine      *engine.Engine
	converter   convert.Converter
	provisioner *provision.Provisioner
	sealer      *history.Sealer
	damage      *damage.Watch
	tagChanges  *prometheus.CounterVec
	past        *past.Server
	commits     *commits.History
	host        *tenant.Host
	replicator  *replication.Replicator

	locality   locality
	throttle   *admit.Throttle
	router     *router.Router
	crew       *chore.Crew
	migrations *migrate.Fleet
	tenants    *admin.Tenants
	events     *audit.Log
	server     *httpapi.Server

	ctx     context.Context // of the background tasks; outlasts the handover
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup
	closers []func() error

	drainNews chan struct{}
}

// Run serves until ctx ends. Then it hands its tenants over, and returns.
func Run(ctx context.Context, cfg Config) (err error) {
	if err := cfg.check(); err != nil {
		return err
	}
	w := &worker{Config: cfg, drainNews: make(chan struct{}, 1)}
	if w.budget, err = cfg.divide(); err != nil {
		return err
	}
	w.budget.limitRuntime()
	w.budget.report(w.Node.Logger, w.Node.Metrics)
	fsutil.GrowFileTable()
	w.ctx, w.fail = context.WithCancelCause(context.Background())
	defer func() { err = errors.Join(err, w.close()) }()
	threads.Keep(w.budget.cores)

	for _, step := range []func(context.Context) error{w.join, w.openData, w.startTenants, w.serveClients, w.startChores} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	w.Node.Logger.Info("serving", "url", w.Node.URL)
	return w.live(ctx)
}

func (w *worker) join(ctx context.Context) (err error) {
	w.Node.StayAtWork = !w.Balance // it would never get its tenants back
	w.Node.MakeRoom = w.clearDisk
	if w.node, err = cluster.Join(w.Node); err != nil {
		return err
	}
	w.closers = append(w.closers, w.node.Close)
	if err := w.node.AwaitView(ctx, viewWait); err != nil {
		return err
	}
	var shared interface {
		storage.Bindable
		isolation.Uploader
	}
	if metrics := leaselist.NewMetrics(w.Node.Metrics); w.Storage != "" { // every worker shows the same ones
		shared, err = w.openBucket(ctx, metrics)
	} else {
		w.stores, err = store.NewClient(w.node.Peers(), w.Node.Stores)
		shared = w.stores
	}
	if err != nil {
		return err
	}
	if w.binding, err = w.node.UseStorage(shared, w.Storage, w.pagesDir()); err != nil {
		return err
	}
	w.isolation = isolation.New(isolation.Config{
		Storage: metered.New(w.binding.Storage(), w.StorageDelay, w.Node.Metrics), Peers: w.node.Peers(), Witnesses: w.witnesses,
		Uploader: shared, Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	})
	w.ledger = notices.NewLedger(int(w.budget.heap / heapPerNotice))
	if err := w.node.AwaitLevel(ctx, w.isolation.Storage(), w.lossesOfRecord); err != nil {
		return err
	}
	if w.records, err = w.node.OpenRecord(ctx, w.isolation.Storage()); err != nil {
		return err
	}
	w.eras = w.newEras()
	w.restorer = w.newRestorer(w.isolation.Storage())
	w.outbox = outbox.New(w.budget.heap / heapPerOutboxByte)
	w.damage = damage.NewWatch(w.restorer)
	w.storage = w.outbox.Watch(w.ledger.Watch(w.damage))
	w.clock = w.node.FollowTime()
	w.cluster = hostCluster{w.records, w.node, w.records.RememberOrders(w.eras.checkRecord, w.clock.Now)}
	w.tokens = w.followKeys()
	w.ring = w.newRing()
	return nil
}

func (w *worker) pagesDir() string { return filepath.Join(w.Node.Dir, "pages") }

func (w *worker) openData(context.Context) (err error) {
	temp := w.tempDir()
	if err := os.MkdirAll(temp, 0o700); err != nil {
		return err
	}
	if w.pages, err = pages.NewCache(pages.Config{
		Storage: w.storage, Keys: w.ring, Clock: w.clock, Dir: w.pagesDir(),
		MemoryBytes: w.budget.pages, DiskBytes: w.budget.cacheDisk, Metrics: w.Node.Metrics,
	}); err != nil {
		return err
	}
	memoryGovernor := &memoryGovernor{budget: w.budget, lend: w.pages.Lend}
	w.node.Peers().LimitArrivals(w.budget.forwarded / 2)
	if w.engine, err = engine.New(engine.Config{
		BatonKey: token.BatonKey(w.Node.Key()), TempDir: temp, SchemaMemory: w.budget.schemas,
		Memory: w.budget.idle, BusyMemory: w.budget.sqlite, StatementMemory: w.budget.statement, Overdrawn: memoryGovernor.makeRoomForSQLite,
		LongWork: threads.LongWork, Clock: w.clock, Metrics: w.Node.Metrics,
	}); err != nil {
		return err
	}
	w.throttle = w.newThrottle()
	if tunesCollector() {
		w.tasks.Go(func() { memoryGovernor.followHeap(w.ctx, w.engine.CountUnclaimed) })
	}
	w.converter = convert.Converter{Engine: w.engine, Young: func() bool { return w.records.Current().Young(w.Node.Cluster) }}
	w.provisioner = provision.New(w.storage, w.pages, temp, w.converter.Check)
	w.provisioner.Keys = w.ring
	w.provisioner.Editor, w.provisioner.Admit = w.converter, tenant.CheckOrigin(w.engine, w.records)
	return nil
}

func (w *worker) startTenants(ctx context.Context) (err error) {
	w.events = audit.New(audit.Config{Worker: w.Node.Name, Dir: w.Node.Dir, Storage: w.storage, Now: w.clock.Now, Logger: w.Node.Logger})
	w.sealer = w.newSealer()
	w.host = tenant.New(tenant.Config{
		Audit: w.events,
		Node:  w.Node.Name, Storage: w.storage, Pages: w.pages, Keys: w.ring, Engine: w.engine, Converter: w.converter, Sealer: w.sealer, Clock: w.clock,
		Cluster: w.cluster, Tokens: w.tokens, Plans: hostPlans{w.records, w.eras}, Clients: w.records,
		Pressed:       w.throttle.Pressed,
		ReceiptMemory: w.budget.receipts, CopyMemory: w.budget.copies, TempDir: w.tempDir(), Crowded: w.budget.crowded, Note: w.ledger.Note, Outbox: w.outbox,
		Ask: func(ctx context.Context, node string, req *call.Request) (call.Answer, error) {
			return w.router.Ask(ctx, node, req)
		},
		Recall: func(ctx context.Context, node string, id loan.ID) (loan.Return, error) {
			return borrower.Recall(ctx, w.node.Peers(), node, id)
		},
		Loads:     w.node.WorkLoads,
		IdleAfter: w.IdleAfter, CheckpointAfter: w.CheckpointAfter,
		Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	})
	_ = w.awaitTerm(ctx, termWaitAtStart) // without one it still answers fences
	if w.replicator, err = replication.Start(replication.Config{
		Node: w.Node.Name, Domain: w.Node.Domain, Dir: w.Node.Dir, Directory: w.node.Directory(), Standbys: w.Standbys, LogBytes: w.budget.logDisk,
		Peers: w.node.Peers(), Storage: w.storage, Reopens: w.stores == nil, MaxReplicas: w.budget.replicas(),
		Opened: w.host.Opened, Stopped: w.host.Stopped, Hurry: w.host.Hurry, Carry: tenant.CarryUsage, InTerm: w.node.InTerm,
		Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	}); err != nil {
		return err
	}
	w.host.Attach(w.replicator)
	w.tasks.Go(func() { w.binding.NoteLog(w.ctx, w.replicator) })
	w.closers = append(w.closers, func() error {
		defer w.host.Close() // the tenures stop before their data closes
		return w.replicator.Close()
	})

	w.past = w.newPast()
	w.router = router.New(router.Config{
		Peers: w.node.Peers(), Local: w.guardWriter(w.past), Locate: w.locate, Member: w.replicator.Route,
		Finish: w.replicator.Finish, Near: w.locality.near, Overloaded: w.throttle.Overloaded,
		Clock: w.clock, Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	})
	w.commits = w.newCommits()
	w.followCluster()
	w.crew = chore.NewCrew(w.ctx, w.node.Peers(), w.atWork)

	w.migrations = migrate.New(migrate.Config{
		Local: w.host, Peers: w.node.Peers(), Records: w.records, View: w.node.View, Storage: w.storage,
		Router: w.router, Sweeper: w.elected(".migrations"), Crew: w.crew, CheckRecord: w.eras.checkRecord, Clock: w.clock, Logger: w.Node.Logger,
	})
	w.Node.Metrics.MustRegister(w.migrations.Collectors()...)
	w.router.Listen() // only now, so that no tenant is served without its migrations
	return nil
}

func (w *worker) startChores(context.Context) error {
	janitor := &history.Janitor{
		Storage: w.storage, Cache: w.pages, Sealer: w.sealer, Record: w.records.Current, Reread: w.cluster.Reread, EndTags: w.endTags,
		Active: w.elected(".janitor"), Crew: w.crew, Distant: w.stores == nil, Expire: w.expire, Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	}
	w.tasks.Go(func() { janitor.Run(w.ctx) })
	w.tasks.Go(func() { w.damage.Run(w.ctx) })
	w.tasks.Go(w.keepLists)
	w.tasks.Go(w.addChecksums)
	w.tasks.Go(func() { w.past.Run(w.ctx) })
	w.tasks.Go(func() { w.migrations.Run(w.ctx) })
	w.tasks.Go(func() { w.keepReserve(w.ctx) })
	w.tasks.Go(w.runRestores)
	w.tendKeys()
	w.tasks.Go(func() { standstill.Watch(w.ctx) })
	w.watchDisk()
	if w.Balance {
		w.tasks.Go(w.weighZone)
		w.tasks.Go(func() {
			slow.Run(w.ctx, slow.Config{
				Node: w.node, Evict: w.host.Evict, TempDir: w.tempDir(), Metrics: w.Node.Metrics, Logger: w.Node.Logger,
			})
		})
		w.tasks.Go(func() {
			balance.Run(w.ctx, balance.Config{
				Node: w.node, Shed: w.host.Shed, Relieve: w.host.Relieve, Follow: w.host.Follow, Metrics: w.Node.Metrics, Logger: w.Node.Logger,
			})
		})
	}
	return nil
}

// expire deletes a branch whose time has passed, and says so in the audit log.
func (w *worker) expire(ctx context.Context, name string, passed time.Time) (bool, error) {
	deleted, err := w.tenants.Expire(ctx, name, passed)
	if deleted {
		w.events.Add(api.AuditEvent{Token: "paddock", Action: "EXPIRE", Tenant: name, Status: http.StatusNoContent})
	}
	return deleted, err
}

func (w *worker) serveClients(context.Context) error {
	tlsConfig, err := w.clientTLS()
	if err != nil {
		return err
	}
	w.watchCertificate(tlsConfig)
	site, err := w.site()
	if err != nil {
		return err
	}
	fleet := admin.NewFleet(admin.FleetConfig{
		Node: w.node, Records: w.records, Storage: w.storage, Stores: w.stores, Pages: w.pages, Tokens: w.tokens, Host: w.host,
		Replicas: w.replicator, PlanRestore: w.planRestore, Ring: w.ring,
	})
	w.runUntilClosed(w.events.Run) // and so until the server has answered its last request
	w.tenants = &admin.Tenants{
		Storage: w.storage, Router: w.router, Provisioner: w.provisioner, Fleet: fleet, Migrations: w.migrations,
		Pages: w.pages, Record: w.records.Current, Refresh: w.records.Refresh, Verify: w.cluster.Verify, Cluster: w.Node.Cluster, Past: w.past.Finder, Sealer: w.sealer,
	}
	borrowing := borrower.New(borrower.Config{
		Router: w.router, Peers: w.node.Peers(), Copies: w.host.Standbys(), Vouch: w.replicator.Vouch, Recheck: w.tokens.Recheck, Clients: w.records,
		Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	})
	w.closers = append(w.closers, borrowing.Close) // after the server has answered its last request
	sql := entry.Config{
		Router: w.guardFront(borrowing), Tokens: w.tokens, Signed: w.engine.Signed, Audit: w.events,
		Bodies:       w.pool("bodies", "worker's memory for large requests", w.budget.bodies),
		SmallBodies:  w.pool("small_bodies", "worker's memory for requests", w.budget.bodies),
		Answers:      w.pool("answers", "worker's memory for large answers", w.budget.bodies),
		SmallAnswers: w.pool("small_answers", "worker's memory for answers", w.budget.bodies),
		Spool:        w.pool("spool", "worker's disk for large requests and answers", w.budget.spoolDisk), SpoolDir: w.tempDir(),
		Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	}
	feeds := w.newFeeds()
	w.server = httpapi.New(httpapi.Config{
		Config: sql, URLOf: w.urlOf, Ready: w.ready, Crawls: w.crawls, Vouch: w.replicator.Vouch, Fleet: fleet, Migrations: w.migrations,
		Site: site, Clients: w.records, Tenants: w.tenants, Queries: w.newQueries(), Feeds: feeds, Followers: w.newFollowers(feeds.History),
		TLS: tlsConfig, Connections: w.budget.connections(tlsConfig != nil),
	})

	// Listen last: until now a client is better off refused, and trying another worker.
	listener, err := net.Listen("tcp", w.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	w.node.ReportLoad(func() cluster.Load { return w.load(tlsConfig) }) // only now is the worker listed as up
	go func() {
		if err := w.server.Serve(listener); err != nil {
			w.fail(err)
		}
	}()
	w.closers = append(w.closers, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), requestsWait)
		defer cancel()
		w.server.Shutdown(ctx)
		return nil
	})
	return nil
}

// runUntilClosed starts a task that outlasts the background tasks, and every part that is started after it.
func (w *worker) runUntilClosed(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	w.closers = append(w.closers, func() error {
		cancel()
		running.Wait()
		return nil
	})
}

// close undoes the steps of Run, the last first: the server, the audit log, the tenures, their data, and the membership.
// The caches are left to the end of the process,
// since a query that was cut off may still be reading them.
func (w *worker) close() (err error) {
	w.fail(nil)
	w.tasks.Wait()
	for _, undo := range slices.Backward(w.closers) {
		err = errors.Join(err, undo())
	}
	return err
}
