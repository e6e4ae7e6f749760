package backup

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// A fleet adds workers to a rig: real outboxes, and writers with real pages and logs but no replication.
type fleet struct {
	*rig
	mu      sync.Mutex // held for each thing that happens, and for each answer that shows any
	workers map[string]*worker
	removed int
	running sync.Map // has the followers as keys
	changed sync.Map // when each name's head last did
	open    map[string]*writer
	states  map[string][]state // all that clients were told of each name
	marks   map[Share]time.Time
}

// A state is a tenant after something was acknowledged. It has no id if there was none.
type state struct {
	at       time.Time
	id       lease.TenantID
	txid     lease.TXID
	content  string
	settings string
}

type worker struct {
	*outbox.Outbox
	fleet  *fleet
	name   string
	silent bool // to followers, and not to clients
}

// A writer is one lease of an open tenant. It is an [outbox.Log], and the storage that its pages see.
type writer struct {
	storage.Storage
	at       *worker
	db       *pagestest.Tenant
	head     lease.Head
	log      [][]byte // after the head
	settings []byte
	cold     bool // in its next head
}

func newFleet(r *rig) *fleet {
	f := &fleet{rig: r, workers: map[string]*worker{}, open: map[string]*writer{}, states: map[string][]state{}, marks: map[Share]time.Time{}}
	r.follow.Store(f.answer)
	r.storage = storage.Intercept(r.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == "publish" {
			defer func() { f.changed.Store(call.Name, time.Now()) }()
		}
		return run(ctx)
	})
	return f
}

func (f *fleet) answer(req *http.Request, path []string) (any, error) {
	if req.FormValue("within") != "" {
		return f.listChanged(req)
	}
	if path[0] == "names" {
		known := new(lease.Pos)
		if _, err := fmt.Sscanf(req.FormValue("after"), "%d-%x", &known.TXID, &known.Sum); err != nil {
			known = nil
		}
		return (&admin.Followers{Tenants: f.admin, Tail: f.tail}).CaptureTail(req.Context(), path[1], known)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case path[0] == "mark":
		var mark api.BackupMark
		err := json.NewDecoder(req.Body).Decode(&mark)
		if share := (Share{Part: mark.Part - 1, Parts: mark.Parts}); mark.Until.After(f.marks[share]) {
			f.marks[share] = mark.Until
		}
		return mark, err
	case len(path) == 1:
		return api.Roster{Time: f.now(), Latest: f.now(), Workers: slices.Collect(maps.Keys(f.workers)), Removed: f.removed}, nil
	case f.workers[path[1]] == nil || f.workers[path[1]].silent:
		return []byte{}, nil
	}
	question, _ := hex.DecodeString(req.FormValue("question"))
	return f.workers[path[1]].Answer(question, f.workers[path[1]])
}

// listChanged leaves out all that it may. It goes by what the followers have proved, since their margin is longer than a whole test.
func (f *fleet) listChanged(req *http.Request) (api.StoredList, error) {
	since := time.Now()
	for running := range f.running.Range {
		running := running.(*follower)
		running.mu.Lock()
		since = earlier(since, running.proof.began.Add(-running.proof.busy))
		running.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	list, err := f.admin.ListStored(req.Context(), req.FormValue("of") == "templates", req.FormValue("after"), 0, false)
	list.Names = slices.DeleteFunc(list.Names, func(s api.Stored) bool {
		at, _ := f.changed.Load(s.Name)
		return at.(time.Time).Before(since)
	})
	return list, err
}

// tail gives two records at a time.
func (f *fleet) tail(ctx context.Context, name string, after lease.TXID) (*commits.Tail, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	state, err := f.storage.Read(ctx, name)
	if err != nil || !state.Head.Exists() {
		return nil, errors.Join(err, api.Errorf(api.TenantNotFound, "there is no %s", name))
	}
	t := &commits.Tail{Name: name, Head: state.Head, Last: state.Head.TXID, After: max(after, state.Head.TXID)}
	if w := f.open[name]; w != nil {
		t.Last += lease.TXID(len(w.log))
		for txid := t.After; txid < min(t.After+2, t.Last); txid++ {
			t.Records = append(t.Records, commits.Record{Bytes: w.log[txid-t.Head.TXID]})
		}
	}
	return t, nil
}

func (w *worker) Log(name string) (outbox.Log, bool) {
	open := w.fleet.open[name]
	return open, open != nil && open.at == w
}

func (w *worker) Logs() (logs []outbox.Log) {
	for _, open := range w.fleet.open {
		if open.at == w {
			logs = append(logs, open)
		}
	}
	return logs
}

func (w *writer) Tenant() string   { return w.db.Name }
func (w *writer) Head() lease.Head { return w.head }

func (w *writer) End() (lease.Pos, bool) {
	end := w.head.Checkpoint()
	for _, record := range w.log {
		end = end.Next(record)
	}
	return end, true
}

func (w *writer) Committed(txid lease.TXID, _ time.Duration, done func(error)) {
	if end, _ := w.End(); txid > end.TXID {
		done(errors.New("the lease has ended"))
	} else {
		done(nil)
	}
}

// Publish adds what the protocol would.
func (w *writer) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if end, _ := w.End(); head.TXID == end.TXID {
		head.Sum, w.log = end.Sum, nil
	} else {
		head.Sum = w.head.Sum
	}
	if head.Members, head.Settings = nil, w.settings; !w.cold {
		head.Members = []lease.Member{{Node: w.at.name}}
	}
	w.head = head
	return w.Storage.Publish(ctx, name, head, opts...)
}

// start starts a worker, or starts it again. The tenants that it had wait until something asks for them.
func (f *fleet) start(name string, memory int64) {
	f.workers[name] = &worker{Outbox: outbox.New(memory), fleet: f, name: name}
}

// take has a worker create a tenant, wake it, or take it over.
func (f *fleet) take(name string, at *worker) *writer {
	old := f.open[name]
	if old != nil && old.at == at {
		return old
	}
	if _, exists := f.tenants[name]; !exists {
		f.create(name, at)
	}
	stored, err := f.storage.Read(f.Context(), name)
	f.must(err)
	w := &writer{Storage: at.Watch(f.storage), at: at, head: stored.Head, settings: stored.Head.Settings}
	if f.open[name] = w; old == nil {
		w.db = pagestest.Open(f, f.cache, w, name)
	} else {
		w.db, w.log, old.db.Storage = old.db, slices.Clone(old.log), w
		f.must(w.db.Reopen(f.Context(), f.cache))
	}
	return w
}

func (f *fleet) create(name string, at *worker) {
	head, err := storage.Update(f.Context(), at.Watch(f.storage), name, func(n lease.Number, _ lease.Head) (lease.Head, error) {
		return lease.Head{Tenant: lease.NewTenantID(), Born: n}, nil
	})
	f.must(err)
	f.tenants[name] = books{id: head.Tenant, past: map[lease.TXID][]byte{}}
	f.states[name] = append(f.states[name], state{at: f.now(), id: head.Tenant})
}

func (f *fleet) acknowledge(w *writer) {
	name := w.Tenant()
	content, err := pagestest.Bytes(f.Context(), w.db.DB)
	f.must(err)
	end, _ := w.End()
	b := books{id: w.head.Tenant, txid: end.TXID, past: maps.Clone(f.tenants[name].past)}
	maps.DeleteFunc(b.past, func(txid lease.TXID, _ []byte) bool { return txid > b.txid })
	b.past[b.txid], f.tenants[name] = content, b
	f.states[name] = append(f.states[name], state{f.now(), b.id, b.txid, string(content), string(w.settings)})
}

func (f *fleet) write(w *writer, page, size int) {
	data := make([]byte, size)
	_, _ = f.random.Read(data) // it never fails
	f.must(w.db.Writer().WriteAt(f.Context(), data, int64(page)*pages.PageSize))
	w.db.Writer().Commit()
	change, err := w.db.Record(f.Context())
	f.must(err)
	record := append(receipt.Receipt{}.Append([]byte{1}), change...)
	w.log = append(w.log, record)
	end, _ := w.End()
	w.at.Appended(w, end, record)
	f.acknowledge(w)
}

// attempt appends a record that will never be committed.
func (w *writer) attempt() {
	end, _ := w.End()
	record := receipt.Receipt{}.Append([]byte{1})
	w.at.Appended(w, end.Next(record), record)
}

func (f *fleet) checkpoint(w *writer, sleep, expire bool) {
	name, retention := w.Tenant(), time.Hour
	if w.cold = sleep; expire {
		retention, f.tenants[name] = time.Nanosecond, books{past: map[lease.TXID][]byte{}}
	}
	_, err := w.db.Save(f.Context(), pages.CheckpointOptions{Retention: retention})
	f.must(err)
	if f.acknowledge(w); sleep {
		f.drop(name)
	}
}

// configure changes the settings with no record, as the revocation of a damaged tenant's tokens does.
func (f *fleet) configure(w *writer, limit int64) {
	w.settings = settings.First(migrate.Membership{}, migrate.Progress{}, api.Limits{SQLTimeMS: limit})
	_, err := w.db.Publish(f.Context(), w.head.Content)
	f.must(err)
	f.acknowledge(w)
}

func (f *fleet) drop(name string) {
	if w := f.open[name]; w != nil {
		w.db.Close()
		delete(f.open, name)
	}
}

func (f *fleet) delete(name string, at *worker) {
	if _, exists := f.tenants[name]; !exists {
		return
	}
	f.drop(name)
	_, err := storage.Update(f.Context(), at.Watch(f.storage), name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		return lease.Head{Tenant: head.Tenant, Born: head.Born, Deleted: true}, nil
	})
	f.must(err)
	delete(f.tenants, name)
	f.states[name] = append(f.states[name], state{at: f.now()})
}

// stateIn returns a tenant as a restore would bring it back.
func (f *fleet) stateIn(reader *Reader, name string) state {
	f.Helper()
	e, err := reader.snapshot.find(f.Context(), f.place, name)
	if errors.Is(err, errNotListed) {
		return state{}
	}
	f.must(err)
	defer reader.files.remove(name)
	head, err := reader.open(f.Context(), e)
	f.must(err)
	db, err := reader.cache.Glance(f.Context(), name, head, true)
	f.must(err)
	defer db.Close()
	content, err := pagestest.Bytes(f.Context(), db)
	f.must(err)
	return state{id: head.Tenant, txid: head.TXID, content: string(content), settings: string(head.Settings)}
}

// keepsItsWord fails unless each tenant in the place is as it once was, and no older than the place or any follower has said.
func (f *fleet) keepsItsWord() {
	f.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	s, err := Load(f.Context(), f.place, "")
	if errors.Is(err, ErrEmpty) {
		return
	}
	f.must(err)
	reader, err := NewReader(f.Context(), f.place, s)
	f.must(err)
	defer func() { f.must(reader.Close()) }()
	for name, states := range f.states {
		var until time.Time
		if !slices.Contains(s.Missed, name) {
			until = s.Time
		}
		for share, mark := range f.marks {
			if share.Has(name) && mark.After(until) {
				until = mark
			}
		}
		states = append([]state{{}}, states...)
		for len(states) > 1 && states[1].at.Before(until) {
			states = states[1:]
		}
		got := f.stateIn(reader, name)
		if !slices.ContainsFunc(states, func(s state) bool { return s.id == got.id && s.txid == got.txid && s.content == got.content }) ||
			!slices.ContainsFunc(states, func(s state) bool { return s.settings == got.settings }) {
			f.Fatalf("the place has %s as tenant %s at txid %d, but before %s it was tenant %s at txid %d", name, got.id, got.txid, until, states[0].id, states[0].txid)
		}
	}
}
