package keys

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/keys/kms/kmstest"
)

// A world is some workers' rings, with one storage, one cluster record and one key service. The default group is encrypted.
type world struct {
	*testing.T
	aws     *kmstest.AWS
	storage storage.Storage
	now     time.Time

	mu     sync.Mutex
	record *cluster.Record
	stale  *cluster.Record // if set, what Current gives until a Refresh
	rings  map[string]*Ring
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, aws: kmstest.StartAWS(t), storage: memory.New(), now: time.Now(), record: new(cluster.Record), rings: map[string]*Ring{}}
	w.order("first")
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) Current() *cluster.Record {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stale != nil {
		return w.stale
	}
	return w.record
}

func (w *world) Refresh(context.Context) (*cluster.Record, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stale = nil
	return w.record, nil
}

func (w *world) Update(_ context.Context, change func(*cluster.Record) error) (*cluster.Record, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	text, _ := json.Marshal(w.record)
	w.record = new(cluster.Record)
	return w.record, errors.Join(json.Unmarshal(text, w.record), change(w.record))
}

func (w *world) master(name string) string { return w.aws.URL(name) + "&rate=1000000" }

func (w *world) order(master string) {
	_, _ = w.Update(w.Context(), func(r *cluster.Record) error {
		g := r.Encryption[""]
		g.KMS, g.Rotated, g.Round = w.master(master), g.Round > 0, g.Round+1
		r.Encryption = map[string]cluster.Encryption{"": g}
		return nil
	})
}

func (w *world) changed(tenant string) {
	_, _ = w.Update(w.Context(), func(r *cluster.Record) error {
		r.KeyChanges.Note(tenant)
		return nil
	})
}

func (w *world) ring(node string) *Ring {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rings[node] == nil {
		w.rings[node] = New(Config{
			Node: node, Storage: w.storage, Records: w, Workers: func() int { return 3 }, Logger: slog.New(slog.DiscardHandler),
			Call: func(_ context.Context, to string, message []byte) ([]byte, error) { return w.ring(to).Answer(message) },
		})
	}
	return w.rings[node]
}

func (w *world) mint(tenant string, o Origin) *crypt.Key {
	w.Helper()
	key, err := w.ring("writer").Mint(w.Context(), tenant, lease.NewTenantID(), o)
	w.must(err)
	return key
}

func (w *world) stored(tenant string, key *crypt.Key) Record {
	w.Helper()
	r, err := w.ring("writer").Record(w.Context(), tenant, key.ID())
	w.must(err)
	return r
}

// review lets a check come due on a worker that has those keys in use, or a replica of every tenant.
func (w *world) review(node string, replicas bool, inUse ...*crypt.Key) {
	used := map[crypt.KeyID]bool{}
	for _, key := range inUse {
		used[key.ID()] = true
	}
	w.now = w.now.Add(checkEvery)
	w.ring(node).Review(w.Context(), Users{
		InUse: func() map[crypt.KeyID]bool { return used }, Holds: func(string) bool { return replicas }, Withdrawn: func() {},
	}, w.now)
}

func (w *world) sweep() cluster.Encryption {
	w.Helper()
	ready := func(context.Context) ([]string, map[string][]string, error) { return nil, nil, nil }
	_, err := (&Sweeper{Ring: w.ring("sweeper"), Files: w.storage, Unready: ready}).Sweep(w.Context())
	w.must(err)
	return w.Current().Encryption[""]
}

func TestEightThousandFailoversCallNoKeyService(t *testing.T) {
	w := newWorld(t)
	members, writer := []lease.Member{{Node: "writer"}, {Node: "standby"}}, w.ring("writer")
	all := make([]*crypt.Key, 8000)
	all[0] = w.mint("t0", Origin{}) // the oldest, on which the master key is checked
	minting := w.aws.Calls()
	for i := range all {
		all[i] = cmp.Or(all[i], crypt.NewKey())
		writer.keep(all[i], Record{Name: NameOf(fmt.Sprint("t", i), all[i].ID()), At: w.now.Add(time.Hour), Wrapped: []byte("unused"), Wrapping: Wrapping{KMS: w.master("first")}}, 0)
		writer.Give(all[i], members)
	}
	for w.ring("standby").Held(all[len(all)-1].ID()) == nil {
		time.Sleep(time.Millisecond)
	}
	for range 3 {
		w.review("standby", true)
	}
	checks := w.aws.Calls()
	for i, key := range all {
		for node, holders := range map[string][]lease.Member{"standby": nil, "stranger": members[1:]} {
			if got, err := w.ring(node).Key(t.Context(), fmt.Sprint("t", i), key.ID(), holders); err != nil || got.ID() != key.ID() {
				t.Fatalf("the %s got %v, %v", node, got, err)
			}
		}
	}
	if calls := w.aws.Calls() - checks; calls > 0 || checks > minting+1 {
		t.Errorf("the failovers made %d calls, and the standby %d before", calls, checks-minting)
	}
	for range 2 {
		w.review("standby", false)
	}
	if w.ring("standby").Held(all[0].ID()) != nil {
		t.Error("a key outlasts its replica")
	}
}

func TestABurstOfWakesKeepsToTheRate(t *testing.T) {
	w := newWorld(t)
	const perSecond = 40 // a quarter for each of three workers
	var names []string
	ids := map[string]crypt.KeyID{}
	for i := range 200 {
		name := fmt.Sprint("t", i)
		key := w.mint(name, Origin{})
		r := w.stored(name, key)
		r.KMS = w.aws.URL("first") + fmt.Sprint("&rate=", perSecond)
		head := r.Head()
		head.Seq++
		w.must(w.storage.Publish(t.Context(), r.Name, head))
		names, ids[name] = append(names, name), key.ID()
	}
	before, began := w.aws.Calls(), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	w.must(parallel.Each(parallel.All, names, func(name string) error {
		if _, err := w.ring("woken").Key(ctx, name, ids[name], nil); err != nil && (api.CodeOf(err) != api.Unavailable || !Lacking(err)) {
			return err
		}
		return nil
	}))
	if calls := w.aws.Calls() - before; float64(calls) > 2+time.Since(began).Seconds()*perSecond/4 {
		t.Errorf("%d calls in %v", calls, time.Since(began))
	}
}

func TestOnlyADenialOfItsPresentMasterKeyWithdrawsAKey(t *testing.T) {
	w := newWorld(t)
	stays, leaves, own := w.mint("stays", Origin{}), w.mint("leaves", Origin{}), w.mint("own", Origin{KMS: w.master("own")})
	w.aws.Fail("first", "KMSInternalException")
	w.review("writer", false, stays, leaves, own)
	if err := stays.Withdrawn(); err != nil {
		t.Fatalf("an outage withdrew a key: %v", err)
	}

	w.aws.Fail("first", "")
	w.must(w.ring("other").Rewrap(t.Context(), w.stored("leaves", leaves), Wrapping{KMS: w.master("next"), Own: true}, nil)) // with no word to the writer
	w.aws.Fail("first", "DisabledException")
	w.review("writer", false, stays, leaves, own)
	if api.CodeOf(stays.Withdrawn()) != api.KeyDenied || leaves.Withdrawn() != nil || own.Withdrawn() != nil {
		t.Fatalf("after a denial of the group's key: %v, %v, %v", stays.Withdrawn(), leaves.Withdrawn(), own.Withdrawn())
	}
	if _, err := w.ring("writer").Key(t.Context(), "stays", stays.ID(), nil); api.CodeOf(err) != api.KeyDenied || !w.stored("stays", stays).Live() {
		t.Fatalf("it gives %v, or has lost its wrapped key", err)
	}
	if troubles := w.ring("writer").Troubles(); len(troubles) != 1 || troubles["stays"] == "" {
		t.Fatalf("the troubles that it reports are %q", troubles)
	}

	w.must(w.ring("other").Rewrap(t.Context(), w.stored("own", own), Wrapping{KMS: w.master("customer"), Own: true}, nil))
	w.changed("own")
	w.aws.Fail("customer", "AccessDeniedException")
	if w.review("writer", false, own); api.CodeOf(own.Withdrawn()) != api.KeyDenied {
		t.Fatalf("the writer still checks the earlier master key: %v", own.Withdrawn())
	}
}

func TestEachKeyIsJudgedByWhatReallyWrappedIt(t *testing.T) {
	w := newWorld(t)
	alias := Origin{KMS: w.master("alias/books")}
	w.aws.Point("alias/books", "last-year")
	earlier := w.mint("earlier", alias)
	w.aws.Point("alias/books", "this-year")
	damaged, sound := w.mint("damaged", alias), w.mint("sound", alias)
	w.aws.Fail("last-year", "DisabledException")
	if w.review("writer", false, earlier, damaged, sound); earlier.Withdrawn() == nil || damaged.Withdrawn() != nil || sound.Withdrawn() != nil {
		t.Fatalf("after the alias's earlier key was disabled: %v, %v, %v", earlier.Withdrawn(), damaged.Withdrawn(), sound.Withdrawn())
	}

	r := w.stored("damaged", damaged)
	r.Wrapped[0]++
	w.replace(r)
	w.changed("damaged")
	if w.review("writer", false, damaged, sound); api.CodeOf(damaged.Withdrawn()) != api.KeyDenied || sound.Withdrawn() != nil {
		t.Fatalf("after one wrapped key was damaged: %v, %v", damaged.Withdrawn(), sound.Withdrawn())
	}

	second := w.mint("second", alias)
	w.aws.Fail("this-year", "InvalidCiphertextException") // as from another key that has taken its name
	if w.review("writer", false, sound, second); api.CodeOf(sound.Withdrawn()) != api.KeyDenied || api.CodeOf(second.Withdrawn()) != api.KeyDenied {
		t.Fatalf("after the master key was replaced: %v, %v", sound.Withdrawn(), second.Withdrawn())
	}
}

func (w *world) replace(r Record) {
	_, err := storage.Update(w.Context(), w.storage, r.Name, func(lease.Number, lease.Head) (lease.Head, error) { return r.Head(), nil })
	w.must(err)
}

func TestAKeyThatComesBackDuringACheckIsCheckedToo(t *testing.T) {
	w := newWorld(t)
	open, idle := w.mint("open", Origin{}), w.mint("idle", Origin{})
	w.review("writer", false, open)
	var woken *crypt.Key
	writer := w.ring("writer")
	writer.cfg.Storage = storage.Intercept(w.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Name == NameOf("open", open.ID()) && woken == nil { // the check has begun
			again, _ := crypt.KeyOf(idle.Secret())
			woken = writer.keep(again, w.stored("idle", idle), 0)
		}
		return run(ctx)
	})
	w.changed("open")
	w.aws.Fail("first", "DisabledException")
	w.review("writer", false, open)
	if w.review("writer", false, woken); woken == idle || woken.Withdrawn() == nil {
		t.Error("a tenant that woke during the check outlives the denial")
	}
}

func TestARotationMissesNoKeyAndBringsNoneBack(t *testing.T) {
	w := newWorld(t)
	kept, own, shredded := w.mint("kept", Origin{}), w.mint("own", Origin{KMS: w.master("own")}), w.mint("shredded", Origin{})
	listed := w.stored("shredded", shredded)
	_, err := w.ring("other").Shred(t.Context(), listed)
	w.must(err)
	w.changed("shredded")
	if w.review("writer", true); api.CodeOf(shredded.Withdrawn()) != api.KeyDenied {
		t.Errorf("a worker keeps a shredded key")
	}
	w.must(w.ring("other").Rewrap(t.Context(), listed, Wrapping{KMS: w.master("own"), Own: true}, nil))

	before := w.Current()
	w.order("next")
	w.aws.Fail("next", "ThrottlingException")
	if g := w.sweep(); g.Wrapped == g.Round || g.Left.Keys != 1 || g.Left.Trouble == "" {
		t.Errorf("with the new master key out of reach: %+v", g)
	}
	w.aws.Fail("next", "")
	if g := w.sweep(); g.Wrapped != g.Round {
		t.Errorf("afterwards: %+v", g)
	}
	w.stale = before // a worker that hasn't heard, and stores its key after the sweep
	late := w.mint("late", Origin{})

	w.aws.Fail("first", "NotFoundException")
	for name, key := range map[string]*crypt.Key{"kept": kept, "late": late, "own": own} {
		if _, err := w.ring("fresh").Key(t.Context(), name, key.ID(), nil); err != nil {
			t.Errorf("without the first master key: %v", err)
		}
	}
	if r := w.stored("shredded", shredded); r.Live() || !r.Shredded || w.stored("own", own).KMS != w.master("own") {
		t.Errorf("the rotation has changed a key that isn't the group's: %+v", r)
	}

	w.record = before // as in a cluster that is restored from an earlier snapshot
	if g := w.sweep(); g.KMS != w.master("next") {
		t.Errorf("a record that has gone back stays at %s", g.KMS)
	}
}

func TestAWorkerFollowsAChangeOfWhichOnlyTheWarningIsHeard(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		w := newWorld(t)
		key, warned := w.mint("acme", Origin{}), false
		err := w.ring("other").Rewrap(t.Context(), w.stored("acme", key), Wrapping{KMS: w.master("own"), Own: true}, func(context.Context) error {
			if warned {
				return errors.New("the worker has died")
			}
			if w.changed("acme"); overtaken {
				w.review("writer", false, key)
			}
			warned = true
			return nil
		})
		w.review("writer", false, key)
		writer := w.ring("writer")
		if known, stored := writer.recordOf(writer.held[key.ID()]), w.stored("acme", key); known.KMS != stored.KMS || stored.Own == overtaken {
			t.Errorf("after %v the writer checks %s, and storage has %s", err, known.KMS, stored.KMS)
		}
	}
}

func TestAnOpenTenantsKeyIsStoredAgainAfterALoss(t *testing.T) {
	w := newWorld(t)
	key := w.mint("acme", Origin{})
	w.order("next")
	before := w.sweep()
	w.storage = memory.New()
	w.ring("writer").cfg.Storage = w.storage
	_, _ = w.Update(t.Context(), func(r *cluster.Record) error { r.NoteOldCopy(); return nil })
	if after := w.Current().Encryption[""]; before.ClearAt.IsZero() || !after.ClearAt.IsZero() || after.Wrapped == after.Round {
		t.Errorf("the loss has taken the group from %+v to %+v", before, after)
	}

	w.review("writer", false, key)
	w.aws.Fail("first", "NotFoundException")
	if _, err := w.ring("fresh").Key(t.Context(), "acme", key.ID(), nil); err != nil {
		t.Error(err)
	}
}

func FuzzAnswer(f *testing.F) {
	giver, key := New(Config{}), crypt.NewKey()
	giver.held[key.ID()] = &held{key: key, record: Record{Name: NameOf("acme", key.ID()), Wrapped: []byte("unused")}}
	f.Add(giver.message([]crypt.KeyID{key.ID()}, []crypt.KeyID{{1}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		r := New(Config{})
		_, _ = r.Answer(message)
		for id, h := range r.held {
			if h.key.ID() != id || h.record.ID() != id {
				t.Errorf("it keeps %s as %s", h.key, h.record.Name)
			}
		}
	})
}

// loneListing lists one key as a single store has it, after a change that has failed.
type loneListing struct {
	storage.Storage
	lone storage.Entry
}

func (l loneListing) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	page, err := l.Storage.List(ctx, q)
	for i, e := range page.Entries {
		if e.Name == l.lone.Name {
			page.Entries[i] = l.lone
		}
	}
	return page, err
}

func TestARotationCountsNoKeyThatOnlyOneStoreHasWrappedAgain(t *testing.T) {
	w := newWorld(t)
	key := w.mint("acme", Origin{})
	w.order("next")
	lone := w.stored("acme", key)
	lone.Wrapping = w.ring("writer").WrappingOf("", "")
	w.storage = loneListing{w.storage, storage.Entry{Name: lone.Name, Head: lone.Head(), Doubt: storage.Lone}}
	if g, r := w.sweep(), w.stored("acme", key); g.Wrapped != g.Round || r.KMS != w.master("next") {
		t.Errorf("the rotation is at %+v, and the key is under %s", g, r.KMS)
	}
}

func TestAKeyClosesWhenVaultGoesBackToAnEarlierKeyOfThatName(t *testing.T) {
	w, v := newWorld(t), kmstest.StartVault(t, "books")
	v.Use(t)
	books := Origin{KMS: "hashivault://books"}
	old, restore := w.mint("old", books), v.Save("books")
	v.Destroy("books")
	v.Write("transit/keys/books")
	between := w.mint("between", books)
	w.review("writer", true, old, between)
	if w.review("writer", true, between); old.Withdrawn() == nil || between.Withdrawn() != nil {
		t.Fatalf("under the second key: %v, %v", old.Withdrawn(), between.Withdrawn())
	}

	restore()
	late := w.mint("late", books)
	for _, node := range []string{"standby", "writer"} { // the first has never seen the second key at work
		fetch := func(tenant string, id crypt.KeyID) *crypt.Key {
			key, err := w.ring(node).Key(t.Context(), tenant, id, []lease.Member{{Node: "writer"}})
			w.must(err)
			return key
		}
		first, second, third := fetch("old", old.ID()), fetch("between", between.ID()), fetch("late", late.ID())
		if w.review(node, true, first, second, third); first.Withdrawn() != nil || api.CodeOf(second.Withdrawn()) != api.KeyDenied || third.Withdrawn() != nil {
			t.Errorf("after the restore, the %s has %v, %v, %v", node, first.Withdrawn(), second.Withdrawn(), third.Withdrawn())
		}
		clear(w.ring("writer").failures)
	}
}

func TestAnOpenTenantClosesIfItsKeysRecordIsDamaged(t *testing.T) {
	w := newWorld(t)
	all := map[string]*crypt.Key{}
	for _, name := range []string{"sound", "out-of-reach", "head", "record", "wrapping"} {
		all[name] = w.mint(name, Origin{})
	}
	inUse := slices.Collect(maps.Values(all))
	w.review("writer", false, inUse...)
	record, wrapping := w.stored("record", all["record"]), w.stored("wrapping", all["wrapping"])
	record.Wrapped = nil
	wrapping.Wrapped[0]++
	w.replace(record)
	w.replace(wrapping)
	w.ring("writer").cfg.Storage = storage.Intercept(w.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		tenant, _, _ := Split(call.Name)
		return cmp.Or(map[string]error{"head": storage.ErrDamaged, "out-of-reach": context.DeadlineExceeded}[tenant], run(ctx))
	})
	w.now = w.now.Add(rereadEvery)
	w.review("writer", false, inUse...)
	for name, key := range all {
		if closed := api.CodeOf(key.Withdrawn()) == api.KeyDenied; closed == (name == "sound" || name == "out-of-reach") {
			t.Errorf("%s gives %v", name, key.Withdrawn())
		}
	}
}
