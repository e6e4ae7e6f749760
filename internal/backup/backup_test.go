package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
)

// A pretend cluster has tenants whose files hold their own keys.
type pretend struct {
	mu      sync.Mutex
	tenants map[string]entry
	broken  string // a tenant whose files are missing
	reads   atomic.Int64
}

func contentOf(e entry, file string) []byte { return []byte(e.fileKey(file)) }

// commit gives the tenant one more file, and lets its oldest expire.
func (c *pretend) commit(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.tenants[name]
	if !ok {
		e.Name, e.head = name, lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.NewTenantID()}
	}
	e.head.TXID++
	file := fmt.Sprint("1-", e.head.TXID)
	e.Files = append(slices.Clone(e.Files[max(len(e.Files)-2, 0):]), api.StoredFile{Name: file, Size: int64(len(contentOf(e, file)))})
	e.Head = e.head.Append(nil)
	c.tenants[name] = e
}

func (c *pretend) remove(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.tenants, name)
}

func (c *pretend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var answer any = api.StoredCluster{Storage: "one", Record: []byte("{}")}
	switch path := strings.Split(strings.TrimPrefix(r.URL.Path, "/v1/backup/"), "/"); {
	case path[0] != "names":
	case len(path) == 1:
		var list api.StoredList
		for _, name := range slices.Sorted(maps.Keys(c.tenants)) {
			if r.FormValue("of") == "tenants" && name > r.FormValue("after") && len(list.Names) < 7 {
				list.Names = append(list.Names, api.Stored{Name: name, Head: c.tenants[name].Head})
			}
		}
		answer = list
	case len(path) == 2:
		answer = c.tenants[path[1]].Stored
	case path[1] == c.broken:
		w.WriteHeader(http.StatusNotFound)
		answer = api.Errorf(api.NotFound, "no such file")
	default:
		c.reads.Add(1)
		_, _ = w.Write(contentOf(c.tenants[path[1]], path[3]))
		return
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// A flakyPlace fails its writes once so many have been made.
type flakyPlace struct {
	Place
	writesLeft atomic.Int64
}

var errFull = errors.New("the disk is full")

func (p *flakyPlace) Put(ctx context.Context, key string, data []byte) error {
	if p.writesLeft.Add(-1) < 0 {
		return errFull
	}
	return p.Place.Put(ctx, key, data)
}

// A memoryPlace has a clock that ticks with each write.
type memoryPlace struct {
	objects sync.Map
	clock   atomic.Int64
}

type object struct {
	data    []byte
	written time.Time
}

func (p *memoryPlace) Put(_ context.Context, key string, data []byte) error {
	p.objects.Store(key, object{data, time.Unix(p.clock.Add(1), 0)})
	return nil
}

func (p *memoryPlace) Get(_ context.Context, key string) ([]byte, error) {
	if o, ok := p.objects.Load(key); ok {
		return o.(object).data, nil
	}
	return nil, fs.ErrNotExist
}

func (p *memoryPlace) Delete(_ context.Context, key string) error {
	p.objects.Delete(key)
	return nil
}

func (p *memoryPlace) List(_ context.Context, folder string, visit func(string, time.Time) error) (err error) {
	for key, o := range p.objects.Range {
		if strings.HasPrefix(key.(string), folder+"/") {
			err = errors.Join(err, visit(key.(string), o.(object).written))
		}
	}
	return err
}

type rig struct {
	*pretend
	place   *flakyPlace
	cluster *Cluster
}

func newRig(t interface{ Cleanup(func()) }) rig {
	r := rig{pretend: &pretend{tenants: map[string]entry{}}, place: &flakyPlace{Place: new(memoryPlace)}}
	server := httptest.NewServer(r.pretend)
	r.cluster, _ = Connect(client.Config{URLs: []string{server.URL}})
	t.Cleanup(func() { r.cluster.Close(); server.Close() })
	return r
}

func (r rig) run(writes int64) (Result, error) {
	r.place.writesLeft.Store(writes)
	return Run(context.Background(), r.cluster, r.place, 0, slog.New(slog.DiscardHandler))
}

// holds returns an error unless the snapshot has exactly these tenants, with all their files.
func (r rig) holds(id string, want map[string]entry) error {
	ctx := context.Background()
	s, err := Load(ctx, r.place, id)
	if err != nil {
		return err
	}
	for name, is := range want {
		e, err := s.Tenants.find(ctx, r.place, name)
		if err != nil || e.head.Tenant != is.head.Tenant || e.head.TXID != is.head.TXID || len(e.Files) != len(is.Files) {
			return fmt.Errorf("%s is %+v, and not %+v: %w", name, e, is, err)
		}
		for _, file := range e.Files {
			if data, err := e.readFile(ctx, r.place, file); err != nil || string(data) != string(contentOf(is, file.Name)) {
				return fmt.Errorf("%s has %q: %w", name, data, err)
			}
		}
	}
	if tenants, _ := s.Size(); tenants != len(want) {
		return fmt.Errorf("it has %d tenants, and not %d", tenants, len(want))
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

func TestEverySnapshotThatIsKeptStaysWhole(t *testing.T) {
	names := rapid.SampledFrom(someNames(24))
	defer func(usual time.Duration) { progressEvery = usual }(progressEvery)
	progressEvery = 0
	rapid.Check(t, func(t *rapid.T) {
		r, taken := newRig(t), map[string]map[string]entry{}
		pass := func(t *rapid.T, writes int64) {
			result, err := r.run(writes)
			if ids, _ := IDs(context.Background(), r.place); err != nil && (!errors.Is(err, errFull) || len(ids) != len(taken)) {
				t.Fatal(err, ids)
			} else if err == nil {
				taken[result.Snapshot] = maps.Clone(r.tenants)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				for _, name := range rapid.SliceOfN(names, 1, 12).Draw(t, "names") {
					r.commit(name)
				}
			},
			"delete":    func(t *rapid.T) { r.remove(names.Draw(t, "name")) },
			"back up":   func(t *rapid.T) { pass(t, 1e9) },
			"interrupt": func(t *rapid.T) { pass(t, rapid.Int64Range(0, 30).Draw(t, "writes")) },
			"prune": func(t *rapid.T) {
				_, err := Prune(context.Background(), r.place, 0)
				ids, _ := IDs(context.Background(), r.place)
				if err != nil || len(taken) > 0 && !slices.Equal(ids, []string{slices.Max(slices.Collect(maps.Keys(taken)))}) {
					t.Fatal(err, ids)
				}
				maps.DeleteFunc(taken, func(id string, _ map[string]entry) bool { return !slices.Contains(ids, id) })
			},
		})
		for id, want := range taken {
			if err := r.holds(id, want); err != nil {
				t.Fatalf("snapshot %s: %v", id, err)
			}
		}
	})
}

func TestAPassReadsOnlyNewFilesAndPruningErasesTheDeleted(t *testing.T) {
	r, names := newRig(t), someNames(40)
	for _, name := range names {
		r.commit(name)
	}
	_, first := r.run(1e9)
	r.reads.Store(0)
	r.commit(names[5])
	gone := r.tenants[names[6]]
	r.remove(names[6])
	result, second := r.run(1e9)
	_, pruned := Prune(t.Context(), r.place, 0)
	if err := errors.Join(first, second, pruned, r.holds("", r.tenants)); err != nil || r.reads.Load() != 1 || result.Changed != 1 {
		t.Fatalf("%+v after %d reads: %v", result, r.reads.Load(), err)
	}
	if _, err := r.place.Get(t.Context(), gone.fileKey("1-1")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the deleted tenant's file: %v", err)
	}
}

func TestATenantThatCantBeReadKeepsItsEarlierBackup(t *testing.T) {
	r := newRig(t)
	r.commit("a")
	r.commit("b")
	_, first := r.run(1e9)
	want := maps.Clone(r.tenants)
	r.commit("a")
	r.commit("b")
	r.broken, want["b"] = "a", r.tenants["b"]
	result, second := r.run(1e9)
	if err := errors.Join(first, r.holds("", want)); err != nil || second == nil || !slices.Equal(result.Missed, []string{"a"}) {
		t.Fatalf("%+v, %v, %v", result, second, err)
	}
}

func TestOneSnapshotIsKeptForEachDayThatHasAny(t *testing.T) {
	ids := []string{"20260101T01", "20270104T01", "20270104T23", "20270106T01", "20270107T01", "20270107T02"}
	for days, want := range map[int][]string{0: ids[5:], 2: {ids[5], ids[3], ids[2]}, 7: {ids[5], ids[3], ids[2], ids[0]}} {
		if got := kept(ids, days); !slices.Equal(got, want) {
			t.Errorf("for %d days: %q", days, got)
		}
	}
	if Due(ids) || !Due(ids[:5]) {
		t.Error("only a day's first snapshot prunes")
	}
}
