package tenant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/placement"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/front/router"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/provision"
)

// A fleet is whole workers in one process, on storage in memory.
type fleet struct {
	*testing.T
	storage *flakyStorage
	workers []*worker
	// ask, if set, stands between a move's source and its target.
	ask atomic.Pointer[func(o offer, send func())]

	mu    sync.Mutex
	known []replication.Worker
}

type worker struct {
	*Host
	router      *router.Router
	provisioner *provision.Provisioner
	kill        func()
}

type flakyStorage struct {
	storage.Storage
	failsGlance atomic.Bool                   // the next one
	behind      atomic.Pointer[storage.State] // what every glance finds, if set

	down, hangs atomic.Bool
	losesHeads  atomic.Bool
	hidesHeads  atomic.Bool
	unreadable  atomic.Bool  // its files
	heads       sync.RWMutex // locked to hold back Publish
	afterRead   sync.Map     // by name, a func() that is called once, with the next Read's result in hand
	fullHeads   atomic.Int64 // how many were sent that name two standbys
	beforePut   atomic.Pointer[func()]
}

func (s *flakyStorage) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if slices.Contains(opts, storage.MayBeStale) && s.failsGlance.Swap(false) || s.hidesHeads.Load() {
		return storage.State{}, errors.New("storage is down")
	}
	if old := s.behind.Load(); old != nil && slices.Contains(opts, storage.MayBeStale) {
		return *old, nil
	}
	state, err := s.Storage.Read(ctx, name, opts...)
	if after, set := s.afterRead.LoadAndDelete(name); set {
		after.(func())()
	}
	return state, err
}

func (s *flakyStorage) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if len(head.Members) == 3 {
		s.fullHeads.Add(1)
	}
	if s.losesHeads.Load() {
		return errors.New("storage is down")
	}
	s.heads.RLock()
	defer s.heads.RUnlock()
	return s.Storage.Publish(ctx, name, head, opts...)
}

func (s *flakyStorage) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	if before := s.beforePut.Load(); before != nil {
		(*before)()
	}
	if s.hangs.Load() {
		<-ctx.Done()
	}
	if s.down.Load() {
		return errors.New("storage is down")
	}
	return s.Storage.PutFile(ctx, name, n, file, data)
}

func (s *flakyStorage) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	if !s.unreadable.Load() {
		return s.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
	}
	if s.hangs.Load() {
		<-ctx.Done()
	}
	return errors.New("storage is down")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newFleet(t *testing.T, size int, cfg Config) *fleet {
	t.Parallel()
	f, network := &fleet{T: t, storage: &flakyStorage{Storage: memory.New()}}, peertest.New(t)
	for i := range size {
		name := fmt.Sprint("w", i)
		f.known = append(f.known, replication.Worker{Name: name, Domain: name, Up: true})
		f.workers = append(f.workers, f.start(i, network, cfg))
	}
	f.update(0, func(*replication.Worker) {})
	return f
}

func (f *fleet) start(i int, network *peertest.Network, cfg Config) *worker {
	name, dir, w := f.known[i].Name, f.TempDir(), new(worker)
	peers := network.Start(name)
	cfg.Node, cfg.Storage, cfg.Logger = name, f.storage, slog.New(slog.DiscardHandler)
	cfg.Pages = must(pages.NewCache(pages.Config{Storage: f.storage, Dir: f.TempDir(), MemoryBytes: 32 << 20, DiskBytes: 64 << 20}))
	cfg.Engine = must(engine.New(engine.Config{BatonKey: make([]byte, 32), TempDir: dir, Metrics: cfg.Metrics}))
	cfg.Converter.Engine = cfg.Engine
	w.provisioner = provision.New(f.storage, cfg.Pages, dir, cfg.Converter.Check)
	cfg.Cluster, cfg.Tokens, cfg.Plans = cmp.Or[Cluster](cfg.Cluster, stub{}), cmp.Or[Tokens](cfg.Tokens, stub{}), cmp.Or[Plans](cfg.Plans, stub{})
	cfg.Ask = func(ctx context.Context, node string, req *call.Request) (answer call.Answer, err error) {
		send := func() { answer, err = w.router.Ask(ctx, node, req) }
		if between := f.ask.Load(); between != nil {
			err = errors.New("the offer was lost")
			(*between)(must(readOffer(req.Body)), send)
		} else {
			send()
		}
		return answer, err
	}
	w.Host = New(cfg)
	replicator := must(replication.Start(replication.Config{
		Node: name, Domain: name, Dir: dir, LogBytes: 256 << 20, Peers: peers, Storage: f.storage, Logger: cfg.Logger,
		Opened: w.Opened, Stopped: w.Stopped, Hurry: w.Hurry, Carry: CarryUsage,
	}))
	w.Attach(replicator)
	w.router = router.New(router.Config{Peers: peers, Local: w.Host, Locate: replicator.Locate, Finish: replicator.Finish})
	w.router.Listen()
	w.kill = sync.OnceFunc(func() {
		_, _ = peers.Close(), replicator.Close()
		w.Close()
	})
	f.Cleanup(w.kill)
	return w
}

// update changes what everybody knows of worker i.
func (f *fleet) update(i int, change func(*replication.Worker)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.known = slices.Clone(f.known)
	change(&f.known[i])
	for _, w := range f.workers {
		w.replicator.SetFleet(f.known, nil)
		w.SetFleet(f.known)
		w.router.SetHomes(placement.Apart(f.homes()...))
	}
}

func (f *fleet) kill(i int) {
	f.workers[i].kill()
	f.update(i, func(w *replication.Worker) { w.Up = false })
}

// create makes a tenant with one table, written by w0.
func (f *fleet) create(name string) {
	must(f.workers[0].provisioner.Empty(f.Context(), name, nil))
	must(f.workers[0].Serve(f.Context(), request(name, call.PipelineV2, pipeline("", true, "CREATE TABLE t(n)"))))
	f.eventually("the tenant has its standbys, or has been idle for long enough", func() bool { return f.settled(name) || f.head(name).Cold() })
}

// settle waits for a lease with all its standbys, since one that began without a late standby is soon replaced.
func (f *fleet) settle(name string) {
	f.Helper()
	f.eventually("the tenant has its standbys", func() bool { return f.settled(name) })
}

func (f *fleet) settled(name string) bool {
	state := must(f.storage.Read(f.Context(), name))
	return state.Promised == state.Head.Lease && len(state.Head.Members) == min(3, len(f.homes()))
}

// homes are the workers that take tenants.
func (f *fleet) homes() (names []string) {
	for _, w := range f.known {
		if w.Up && !w.Draining {
			names = append(names, w.Name)
		}
	}
	return names
}

func request(tenant string, op call.Op, body string) *call.Request {
	return &call.Request{Tenant: tenant, Op: op, Grant: call.Grant{Admin: true}, Patience: 9 * time.Second, Body: []byte(body), SQL: hrana.ReadHeader([]byte(body))}
}

func keyed(req *call.Request, key string) *call.Request {
	req.Key = receipt.ClientKey(receipt.Plain, key, time.Now().UnixMilli())
	return req
}

func pipeline(baton string, closes bool, sql ...string) string {
	var requests []any
	for _, s := range sql {
		requests = append(requests, map[string]any{"type": "execute", "stmt": map[string]any{"sql": s}})
	}
	if closes {
		requests = append(requests, map[string]any{"type": "close"})
	}
	body := map[string]any{"requests": requests}
	if baton != "" {
		body["baton"] = baton
	}
	return string(must(json.Marshal(body)))
}

type reply struct {
	Baton   string
	Results []struct {
		Error    struct{ Code, Message string }
		Response struct {
			Result struct{ Rows [][]struct{ Value any } }
		}
	}
}

func parse(answer call.Answer) (r reply) {
	if err := json.Unmarshal(answer.Body, &r); err != nil {
		panic(err)
	}
	return r
}

// send goes through the last worker, which no test kills.
func (f *fleet) send(req *call.Request) (call.Answer, error) {
	return f.workers[len(f.workers)-1].router.Serve(f.Context(), req)
}

// sql returns the statement's first value, or else its error's message.
func (f *fleet) sql(tenant, sql string) string {
	f.Helper()
	answer, err := f.send(request(tenant, call.PipelineV2, pipeline("", true, sql)))
	if err != nil {
		f.Errorf("%s: %v", sql, err)
		return ""
	}
	result := parse(answer).Results[0]
	if rows := result.Response.Result.Rows; len(rows) > 0 {
		return fmt.Sprint(rows[0][0].Value)
	}
	return result.Error.Message
}

func (f *fleet) expect(tenant, sql, want string) {
	f.Helper()
	if got := f.sql(tenant, sql); got != want && (want == "" || len(want) < 8 || !strings.Contains(got, want)) {
		f.Errorf("%s on %s gave %q, want %q", sql, tenant, got, want)
	}
}

func (f *fleet) admin(tenant string, op call.Op, body string) (described api.Tenant) {
	f.Helper()
	answer, err := f.send(request(tenant, op, body))
	if err = cmp.Or(err, json.Unmarshal(answer.Body, &described)); err != nil {
		f.Fatalf("operation %d: %v", op, err)
	}
	return described
}

func (f *fleet) refused(req *call.Request, want api.Code) {
	f.Helper()
	if _, err := f.send(req); api.CodeOf(err) != want {
		f.Errorf("got %v, want %s", err, want)
	}
}

func (f *fleet) head(tenant string) lease.Head { return must(f.storage.Read(f.Context(), tenant)).Head }

func (f *fleet) eventually(what string, done func() bool) {
	f.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s", what)
		}
	}
}

// write inserts into the tenant "a" from several clients until the returned function is called, which then checks that
// every insert succeeded and is there once.
func (f *fleet) write() (finish func()) {
	const tenant = "a"
	var sent atomic.Int64
	var stop atomic.Bool
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for !stop.Load() && !f.Failed() {
				f.expect(tenant, fmt.Sprintf("INSERT INTO t VALUES (%d)", sent.Add(1)), "")
			}
		})
	}
	f.eventually("the clients write", func() bool { return sent.Load() > 20 || f.Failed() })
	return func() {
		f.Helper()
		stop.Store(true)
		clients.Wait()
		f.expect(tenant, "SELECT count(*) = count(DISTINCT n) AND count(*) = "+fmt.Sprint(sent.Load())+" FROM t", "1")
	}
}
