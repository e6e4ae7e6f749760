package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/s3"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/provision"
)

// A memoryPlace calls before, if that is set, ahead of each write.
type memoryPlace struct {
	objects sync.Map
	slow    sync.RWMutex // while it is locked, a file is stored but its write doesn't end
	before  atomic.Pointer[func(key string) error]
}

func (p *memoryPlace) String() string { return "memory" }

func (p *memoryPlace) Put(_ context.Context, key string, data []byte) error {
	if before := p.before.Load(); before != nil {
		if err := (*before)(key); err != nil {
			return err
		}
	}
	if p.objects.Store(key, data); strings.HasPrefix(key, filesFolder) {
		p.slow.RLock()
		defer p.slow.RUnlock()
	}
	return nil
}

func (p *memoryPlace) Get(_ context.Context, key string) ([]byte, error) {
	if data, ok := p.objects.Load(key); ok {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

func (p *memoryPlace) ReadAt(ctx context.Context, key string, offset int64, dst []byte) error {
	data, err := p.Get(ctx, key)
	if err == nil {
		_, err = bytes.NewReader(data).ReadAt(dst, offset)
	}
	return err
}

func (p *memoryPlace) Probe(ctx context.Context, key string) (int64, error) {
	data, err := p.Get(ctx, key)
	return int64(len(data)), err
}

func (p *memoryPlace) Delete(_ context.Context, key string) error {
	p.objects.Delete(key)
	return nil
}

func (p *memoryPlace) List(_ context.Context, folder string, visit func(string, Tier) error) (err error) {
	for _, key := range p.keys(folder + "/") {
		err = errors.Join(err, visit(key, s3.Online))
	}
	return err
}

func (p *memoryPlace) keys(prefix string) (keys []string) {
	for key := range p.objects.Range {
		if strings.HasPrefix(key.(string), prefix) {
			keys = append(keys, key.(string))
		}
	}
	slices.Sort(keys)
	return keys
}

// books is what a tenant has had at each txid that is still in its history.
type books struct {
	id   lease.TenantID
	past map[lease.TXID][]byte
	txid lease.TXID
}

// A rig is real storage with real page files, behind the calls that a backup makes.
type rig struct {
	*testing.T
	storage storage.Storage
	cache   *pages.Cache
	admin   *admin.Tenants
	place   *memoryPlace
	used    Place // by runs, followers and readers. It is place, unless a test has put a bucket there
	cluster *Cluster
	random  *rand.ChaCha8
	tenants map[string]books

	// Faults. Each names a tenant. The first may have the id of a deleted one instead.
	unreadable, unlisted atomic.Value
	reads                atomic.Int64
	follow               atomic.Value // answers a follower's calls
	listing              atomic.Value // is called with the name after which each page of the tenants begins
	scans                atomic.Int64 // since that was set
	ahead                atomic.Int64 // the cluster's clock

	messages atomic.Int64 // see Context
}

// Context shows the race detector that a call is sent before it is served, and served before its answer comes.
// The detector learns that from the standard library's writes and reads, which the client's sockets bypass (rawconn).
func (r *rig) Context() context.Context {
	return httptrace.WithClientTrace(r.T.Context(), &httptrace.ClientTrace{
		GetConn:              func(string) { r.messages.Add(1) },
		GotFirstResponseByte: func() { r.messages.Load() },
	})
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, storage: memory.New(), place: new(memoryPlace), tenants: map[string]books{}, random: rand.NewChaCha8([32]byte{})}
	r.used = r.place
	r.cache = pagestest.NewCache(t, r.storage)
	r.admin = &admin.Tenants{Storage: r.storage, Provisioner: provision.New(r.storage, r.cache, "", nil), Pages: r.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }}
	server := httptest.NewServer(r)
	r.cluster, _ = Connect(client.Config{URLs: []string{server.URL}})
	t.Cleanup(func() { r.cluster.Close(); server.Close() })
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) now() time.Time { return time.Now().Round(0).Add(time.Duration(r.ahead.Load())) }

func (r *rig) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	r.messages.Load()
	var answer any = api.StoredCluster{Storage: "one", Record: []byte(`{"level":{"level":4}}`), Time: r.now()}
	var err error
	switch path := strings.Split(strings.TrimPrefix(req.URL.Path, "/v1/backup/"), "/"); {
	case path[0] == "follow" && path[1] != "cluster":
		answer, err = r.follow.Load().(func(*http.Request, []string) (any, error))(req, path[1:])
	case path[0] == "changes":
		place, _ := strconv.ParseUint(req.FormValue("place"), 10, 64)
		answer, err = r.admin.StoredChanges(req.Context(), place, req.FormValue("snapshot"))
	case path[0] == "heads":
		answer, err = withBody(req, func(ctx context.Context, ask api.StoredNames) (api.StoredList, error) {
			list, err := r.admin.StoredHeads(ctx, ask)
			list.Names = slices.DeleteFunc(list.Names, func(s api.Stored) bool { return s.Name == r.unlisted.Load() })
			return list, err
		})
	case path[0] == "keys" && req.Method == http.MethodGet:
		answer, err = r.admin.ListKeys(req.Context(), req.FormValue("tenant"), req.FormValue("after"))
	case path[0] == "cursor":
		answer, err = withBody(req, r.admin.SaveCursor)
	case path[0] != "names":
	case req.FormValue("of") == "kept":
		answer, err = r.admin.ListKept(req.Context(), req.FormValue("after"))
	case len(path) == 1:
		if before, is := r.listing.Load().(func(string)); is && req.FormValue("of") == "tenants" {
			if req.FormValue("after") == "" {
				r.scans.Add(1)
			}
			before(req.FormValue("after"))
		}
		var list api.StoredList
		list, err = r.admin.ListStored(req.Context(), req.FormValue("of") == "templates", req.FormValue("after"), 0, req.FormValue("tags") == "true")
		list.Names = slices.DeleteFunc(list.Names, func(s api.Stored) bool { return s.Name == r.unlisted.Load() })
		answer = api.StoredList{Names: list.Names[:min(len(list.Names), 3)]}
	case len(path) == 2:
		answer, err = r.admin.Capture(req.Context(), path[1])
	case path[2] == "ready":
	case path[2] == "fate":
		answer, err = r.admin.Fate(req.Context(), path[1])
	case path[2] == "deleted":
		if answer, err = r.admin.CaptureDeleted(req.Context(), path[1], path[3], req.FormValue("kept") == "true"); err == nil && path[3] == r.unreadable.Load() {
			err = api.Errorf(api.BadRequest, "the files can't be listed")
		}
	case path[1] == r.unreadable.Load():
		err = api.Errorf(api.BadRequest, "the file is damaged")
	default:
		r.reads.Add(1)
		size, _ := strconv.Atoi(req.FormValue("size"))
		answer, err = r.admin.ReadStored(req.Context(), path[1], path[3], size)
	}
	r.messages.Add(1)
	if err != nil {
		refusal := api.Errorf(cmp.Or(api.CodeOf(err), api.BadRequest), "%v", err)
		w.WriteHeader(refusal.Code.Status())
		answer = refusal
	}
	if data, ok := answer.([]byte); ok {
		_, _ = w.Write(data)
		return
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func withBody[In, Out any](req *http.Request, call func(context.Context, In) (Out, error)) (any, error) {
	var in In
	if err := json.NewDecoder(req.Body).Decode(&in); err != nil {
		return nil, err
	}
	return call(req.Context(), in)
}

// commit writes so many bytes at a page of the tenant, and makes a checkpoint. If expire is set, its history ends there.
func (r *rig) commit(name string, page, size int, expire bool) {
	ctx := r.Context()
	b, exists := r.tenants[name]
	if !exists {
		head, err := r.admin.Provisioner.Empty(ctx, name, nil)
		r.must(err)
		b.id = head.Tenant
	}
	tenant := pagestest.Open(r, r.cache, r.storage, name)
	defer tenant.Close()
	data := make([]byte, size)
	_, _ = r.random.Read(data) // it never fails
	r.must(tenant.Write(ctx, data, int64(page)*pages.PageSize))
	content, err := pagestest.Bytes(ctx, tenant.DB)
	r.must(err)
	retention := time.Hour
	if b.past = maps.Clone(b.past); expire || !exists {
		b.past = map[lease.TXID][]byte{}
	}
	if expire {
		retention = time.Nanosecond
	}
	head, err := tenant.Save(ctx, pages.CheckpointOptions{Retention: retention})
	r.must(err)
	b.txid, b.past[head.TXID] = head.TXID, content
	r.tenants[name] = b
}

func (r *rig) touch(names ...string) {
	for _, name := range names {
		r.commit(name, 0, pages.PageSize, false)
	}
}

func (r *rig) remove(name string) {
	if _, exists := r.tenants[name]; exists {
		_, err := storage.Update(r.Context(), r.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.Deleted, head.Content = true, lease.Content{SweepAt: 1}
			return head, nil
		})
		r.must(err)
		delete(r.tenants, name)
	}
}

// files returns the names of a tenant's files in storage.
func (r *rig) files(name string) (names []string) {
	files, err := r.storage.ListFiles(r.Context(), name)
	r.must(err)
	for _, f := range files {
		names = append(names, f.Name)
	}
	slices.Sort(names)
	return names
}

func (r *rig) lose(name string, files ...string) {
	r.must(r.storage.DeleteFiles(r.Context(), name, 1<<40, files))
}

func (r *rig) run() (Result, error) {
	return Run(r.Context(), r.cluster, r.used, 0, slog.New(slog.DiscardHandler))
}

func (r *rig) mustRun() Result {
	r.Helper()
	result, err := r.run()
	r.must(err)
	return result
}

func (r *rig) prune() {
	r.Helper()
	_, err := Prune(r.Context(), r.cluster, r.used, 0)
	r.must(err)
}

func (r *rig) reader(id string) *Reader {
	s, err := Load(r.Context(), r.used, id)
	r.must(err)
	reader, err := NewReader(r.Context(), r.used, s)
	r.must(err)
	r.Cleanup(func() { _ = reader.Close() })
	return reader
}

// holds returns an error unless the snapshot passes its check, and gives exactly these tenants, at every txid.
func (r *rig) holds(id string, want map[string]books) error {
	ctx, reader := r.Context(), r.reader(id)
	if problems, err := reader.Check(ctx, false); err != nil || len(problems) > 0 {
		return fmt.Errorf("its check finds %v: %w", problems, err)
	}
	if tenants, _ := reader.snapshot.Size(); tenants != len(want) {
		return fmt.Errorf("it has %d tenants, and not %d", tenants, len(want))
	}
	for name, b := range want {
		e, err := reader.snapshot.find(ctx, r.used, name)
		if err == nil {
			e.head, err = reader.open(ctx, e)
		}
		if err != nil || e.head.Tenant != b.id || e.head.TXID != b.txid {
			return fmt.Errorf("%s is %+v, and not at txid %d: %w", name, e.head, b.txid, err)
		}
		for txid, content := range b.past {
			db, err := history.At(ctx, reader.cache, name, e.head, history.Point{TXID: &txid}, replay.Forever)
			if err != nil {
				return fmt.Errorf("%s at txid %d: %w", name, txid, err)
			}
			got, err := pagestest.Bytes(ctx, db)
			if db.Close(); !bytes.Equal(got, content) {
				return fmt.Errorf("%s has other bytes at txid %d: %w", name, txid, err)
			}
		}
	}
	return nil
}

// someNames has one name in four that ends a part.
func someNames(n int) (names []string) {
	for i := 0; len(names) < n; i++ {
		if name := fmt.Sprint("t", i); endsPart(name) == (len(names)%4 == 0) {
			names = append(names, name)
		}
	}
	return names
}
