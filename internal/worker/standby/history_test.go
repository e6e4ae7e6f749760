package standby

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/settings"
)

// A moment is all of the tenant after one record, as a plain model has it.
type moment struct {
	Version
	record  []byte
	content []byte
	epoch   uint64
	key     receipt.Key // of the record's receipt, if it has one
}

// A world is one tenant, with a writer and a standby. The standby's replica has the first so many of the writer's records.
type world struct {
	rapid.TB
	*rig
	name    string
	head    lease.Head
	writer  *replay.State
	history []moment // by txid
	kept    lease.TXID
	taken   lease.TXID
	copies  *Copies
	now     time.Duration
	wake    chan func()
}

// A rig is what the worlds of one test share.
type rig struct {
	ctx           context.Context
	storage       storage.Storage
	large, small  *pages.Cache // of the writers, and of the standby
	engine        *engine.Engine
	held, adopted int
}

func newRig(t testing.TB) *rig {
	r := &rig{ctx: t.Context(), storage: memory.New()}
	r.large = pagestest.NewCache(t, r.storage)
	var err1, err2 error
	r.small, err1 = pages.NewCache(pages.Config{Storage: r.storage, Dir: t.TempDir(), MemoryBytes: 8 << 20, DiskBytes: 64 << 20})
	r.engine, err2 = engine.New(engine.Config{BatonKey: []byte("key"), TempDir: t.TempDir()})
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.engine.Close(); _ = r.small.Close() })
	return r
}

func (r *rig) newWorld(t rapid.TB) *world {
	w := &world{TB: t, rig: r, name: lease.NewTenantID().String(), wake: make(chan func(), 1)}
	w.copies = New(Config{
		Log: w, Storage: r.storage, Pages: r.small, HeapBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler),
		OpenSQL: func(name string, id lease.TenantID, db *pages.DB) *engine.Database {
			return r.engine.Open(name, id, db, engine.Limits{})
		},
	})
	w.create()
	return w
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// create makes a new tenant under the name. Its first position is that of any other.
func (w *world) create() {
	w.head = lease.Head{Tenant: lease.NewTenantID(), Members: []lease.Member{{Node: "writer"}}}
	w.history, w.kept, w.taken = []moment{{Version: Version{Tenant: w.head.Tenant}}}, 0, 0
	w.reopen(false)
}

func (w *world) close() {
	w.writer.DB.Close()
	for _, e := range w.copies.entries {
		if c := e.copy.Swap(nil); c != nil {
			c.discard()
		}
	}
}

func (w *world) Last() lease.TXID { return lease.TXID(len(w.history) - 1) }

func (w *world) Holds(p lease.Pos) bool {
	return w.head.TXID <= p.TXID && p.TXID <= w.Last() && w.history[p.TXID].Pos == p
}

func (w *world) records(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) (err error) {
	for txid := after + 1; txid <= upTo && err == nil; txid++ {
		err = fn(txid, w.history[txid].record)
	}
	return err
}

func (w *world) News(news []replication.Standing) []replication.Standing {
	return append(news, replication.Standing{Tenant: w.name, Held: true, Rank: 1, Checkpoint: w.head.TXID, End: w.taken})
}

func (w *world) Tail(_ string, from lease.Pos, upTo lease.TXID) (replication.Tail, error) {
	if upTo == replication.AllOfIt {
		upTo = max(w.taken, from.TXID)
	}
	if upTo > w.taken {
		return replication.Tail{}, replication.ErrNotYet
	}
	if from.TXID < w.kept || from.TXID > upTo || w.history[from.TXID].Pos != from {
		return replication.Tail{}, replication.ErrOtherLog
	}
	return replication.Tail{End: w.history[upTo].Pos, Records: w.records}, nil
}

func (w *world) AwaitTail(_ context.Context, name string, from lease.Pos, upTo lease.TXID) (replication.Tail, error) {
	w.taken = max(w.taken, upTo)
	return w.Tail(name, from, upTo)
}

func (w *world) OnRecord(_ string, _ lease.Pos, wake func()) { w.wake <- wake }

// reopen takes a new lease, at the standby or elsewhere, and checks all that it opens.
func (w *world) reopen(atStandby bool) {
	if w.writer != nil {
		w.writer.DB.Close()
	}
	var err error
	w.head, err = storage.Update(w.ctx, w.storage, w.name, func(lease.Number, lease.Head) (lease.Head, error) { return w.head, nil })
	w.check(err)
	source, adopted := replay.Source{Name: w.name, Head: w.head, Log: w.records, Lease: func() lease.Number { return w.head.Lease }}, false
	if atStandby {
		w.taken = w.Last()
		w.writer, _, adopted = w.copies.Adopt(w.ctx, source, w)
	}
	if adopted {
		w.adopted++
	} else {
		w.writer, err = replay.Open(w.ctx, w.large, source, w.Last())
		w.check(err)
	}
	w.wantLatest(w.writer)
}

func (w *world) wantContent(db *pages.DB, txid lease.TXID) {
	w.Helper()
	if got, err := pagestest.Bytes(w.ctx, db); err != nil || !bytes.Equal(got, w.history[txid].content) {
		w.Fatalf("the pages aren't those of txid %d (%v)", txid, err)
	}
}

func (w *world) wantLatest(s *replay.State) {
	w.Helper()
	w.wantContent(s.DB, w.Last())
	if s.DB.TXID() != w.Last() || s.Settings.Epoch != w.history[w.Last()].epoch {
		w.Fatalf("it is at txid %d with epoch %d, and the log at %d with %d", s.DB.TXID(), s.Settings.Epoch, w.Last(), w.history[w.Last()].epoch)
	}
	if stored, _ := settings.Read(w.head.Settings); s.Settings.Usage != stored.Usage || s.Checkpointed() != w.head.TXID {
		w.Fatalf("it builds on txid %d with the usage %v, which aren't the head's", s.Checkpointed(), s.Settings.Usage)
	}
	for txid, m := range w.history {
		if r, found, err := s.Book.Find(w.ctx, m.key, s.Now()); m.key.Class != receipt.None && (!found || err != nil || r.TXID != lease.TXID(txid)) {
			w.Fatalf("the receipt of txid %d is missing, or is txid %d's (%v)", txid, r.TXID, err)
		}
	}
}

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func (w *world) write(offset int64, data []byte) {
	content := slices.Clone(w.history[w.Last()].content)
	content = append(content, make([]byte, max(int(offset)+len(data)-len(content), 0))...)
	copy(content[offset:], data)
	w.check(w.writer.DB.Writer().WriteAt(w.ctx, data, offset))
	w.commit(content, false)
}

func (w *world) truncate(size int) {
	content := make([]byte, size)
	copy(content, w.history[w.Last()].content)
	w.check(w.writer.DB.Writer().Truncate(w.ctx, int64(size)))
	w.commit(content, false)
}

func (w *world) commit(content []byte, revokes bool) {
	before, draft := w.history[w.Last()], w.writer.DB.Writer()
	draft.Commit()
	change, err := draft.Seal(w.ctx, nil)
	w.check(err)
	m := moment{content: content, epoch: before.epoch, key: receipt.Key{Class: receipt.Plain, ID: receipt.ID(lease.NewTenantID()), Stamp: 1}}
	r := record.Record{Change: change, Receipt: receipt.New(m.key, receipt.Print{}, []byte("done"), nil)}
	if revokes {
		m.epoch++
		r.Settings = &settings.Settings{Epoch: m.epoch}
	}
	m.record = record.Encode(r, nil)
	m.Tenant, m.Pos = w.head.Tenant, before.Pos.Next(m.record)
	w.writer.Book.Add(m.Pos.TXID, r.Receipt, w.writer.Now())
	draft.Apply(m.Pos.TXID)
	m.Sum, _ = w.writer.DB.Version()
	w.history = append(w.history, m)
}

// checkpoint stores the tenant, and returns what publishes that.
func (w *world) checkpoint() (publish func()) {
	content, err := w.writer.Checkpoint(w.ctx, pages.CheckpointOptions{Retention: replay.Forever})
	w.check(err)
	content.Settings = settings.Settings{Epoch: w.history[content.TXID].epoch, Usage: api.Usage{Requests: int64(w.head.Seq)}}.Encode()
	return func() {
		if content.TXID > w.head.TXID {
			w.kept = w.head.TXID
		}
		w.head.Seq++
		w.head.Content, w.head.Sum, w.taken = content, w.history[content.TXID].Pos.Sum, max(w.taken, content.TXID)
		w.check(w.storage.Publish(w.ctx, w.name, w.head))
	}
}

// survey takes the standby's steps, one at a time.
func (w *world) survey() {
	s := w.copies
	s.workers = mostWorkers
	for range 2 {
		w.now += shortFor
		s.Want(w.name, false)
		s.survey(w.ctx, w.now)
		for _, j := range s.jobs {
			s.take(w.ctx, j)
			j.retry.Store(0)
		}
	}
}

// hold asks for the latest version, which must come with the right pages or not at all.
func (w *world) hold() error {
	h, err := w.copies.Hold(w.ctx, w.name, w.history[w.Last()].Version)
	if err != nil {
		return err
	}
	w.held++
	w.wantContent(h.Pages, w.Last())
	w.check(h.Pages.Writer().WriteAt(w.ctx, []byte("a draft"), 5))
	h.Pages.Writer().Commit()
	h.Release()
	return nil
}

func TestACopyIsRightOrRefusedInAnyHistory(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	rapid.Check(t, func(t *rapid.T) {
		w := r.newWorld(t)
		defer w.close()
		write := func(t *rapid.T) {
			at := rapid.Int64Range(100, 12*pages.PageSize).Draw(t, "at") // SQLite's header stays empty
			w.write(at, noise(rapid.Uint64Range(0, 3).Draw(t, "seed"), rapid.IntRange(1, 2*pages.PageSize).Draw(t, "size")))
		}
		between := func(t *rapid.T, least lease.TXID) lease.TXID {
			return w.Last() - lease.TXID(rapid.Uint64Range(0, uint64(w.Last()-least)).Draw(t, "behind"))
		}
		actions := map[string]func(*rapid.T){
			"truncate": func(t *rapid.T) { w.truncate(rapid.IntRange(0, 14*pages.PageSize).Draw(t, "size")) },
			"note":     func(t *rapid.T) { w.commit(w.history[w.Last()].content, rapid.Bool().Draw(t, "revokes")) },
			"restore": func(t *rapid.T) { // as any large change, it is uploaded, and the log only names its image
				if rapid.IntRange(0, 7).Draw(t, "seldom") == 7 {
					w.write(100, noise(rapid.Uint64Range(0, 9).Draw(t, "seed"), pages.MaxChange+9000))
					w.truncate(rapid.IntRange(0, 14*pages.PageSize).Draw(t, "size"))
				}
			},
			"checkpoint": func(t *rapid.T) {
				publish := w.checkpoint()
				for range rapid.IntRange(0, 2).Draw(t, "meanwhile") {
					write(t)
				}
				publish()
			},
			"catch up": func(*rapid.T) {
				if e := w.copies.lookup(w.name); e != nil {
					w.copies.catchUp(e)
				}
			},
			"hold": func(*rapid.T) { _ = w.hold() },
			"evict": func(*rapid.T) {
				r.small.Lend(1 << 40)
				r.small.Lend(0)
			},
			"fail over": func(t *rapid.T) { // records that never committed are lost, and others get their txids
				w.history = w.history[:between(t, w.head.TXID)+1]
				w.taken = min(w.taken, w.Last())
				w.reopen(rapid.Bool().Draw(t, "at the standby"))
			},
			"delete and create": func(t *rapid.T) {
				if rapid.IntRange(0, 7).Draw(t, "seldom") == 7 {
					w.create()
				}
			},
		}
		for _, twice := range []string{"", " again"} {
			actions["write"+twice] = write
			actions["survey"+twice] = func(t *rapid.T) {
				w.taken = between(t, w.taken)
				w.survey()
			}
		}
		t.Repeat(actions)

		// What a copy has become must also store the right checkpoint, and the right history.
		w.reopen(true)
		w.checkpoint()()
		w.reopen(false)
		h, err := replay.HistoryOf(r.large, w.name, w.head)
		w.check(err)
		txid := between(t, 0)
		from, _, err := h.Around(w.ctx, txid)
		w.check(err)
		db, err := replay.At(w.ctx, r.large, w.name, w.head, from, txid, h.Log(w.ctx))
		w.check(err)
		defer db.Close()
		w.wantContent(db, txid)
	})
	if r.held == 0 || r.adopted == 0 {
		t.Errorf("%d copies were held, and %d adopted", r.held, r.adopted)
	}
}

// With no failover a copy is never lost, however its steps fall between checkpoints and uploads.
func TestACopyFollowsItsWriter(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	rapid.Check(t, func(t *rapid.T) {
		w := r.newWorld(t)
		defer w.close()
		w.survey()
		first := w.copies.lookup(w.name).copy.Load()
		change := func() {
			for range rapid.IntRange(0, 3).Draw(t, "changes") {
				switch at := rapid.IntRange(100, 12*pages.PageSize).Draw(t, "at"); rapid.IntRange(0, 30).Draw(t, "kind") {
				case 30:
					w.write(100, noise(uint64(at), pages.MaxChange+9000))
					fallthrough
				case 1, 2, 3, 4, 5:
					w.truncate(at)
				default:
					w.write(int64(at), noise(uint64(at), 300))
				}
			}
			if rapid.Bool().Draw(t, "holds") {
				w.check(w.hold())
			}
		}
		for range rapid.IntRange(1, 5).Draw(t, "checkpoints") {
			change()
			publish := w.checkpoint()
			change()
			publish()
			change()
			if w.survey(); first.progress.Load().based != w.head.TXID {
				t.Fatalf("the copy builds on txid %d, and the head is at %d", first.progress.Load().based, w.head.TXID)
			}
		}
		if w.reopen(true); w.writer != first.state {
			t.Fatal("the takeover didn't adopt the copy")
		}
	})
}

func TestACopyKeepsAnImageThatWasUploadedAfterTheCheckpoint(t *testing.T) {
	t.Parallel()
	w := newRig(t).newWorld(t)
	w.survey()
	first := w.copies.lookup(w.name).copy.Load()
	w.write(100, []byte("one"))
	publish := w.checkpoint()
	w.write(100, noise(1, pages.MaxChange+9000))
	w.check(w.hold())
	publish()
	w.survey()
	if w.reopen(true); w.writer != first.state {
		t.Error("the copy was lost")
	}
	w.checkpoint()()
	w.reopen(false)
}

func TestACopyWithTheRightTxidOfAnotherLogIsRefused(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*world) bool{
		"a hold":     func(w *world) bool { return w.hold() == nil },
		"a takeover": func(w *world) bool { w.reopen(true); return w.adopted > 0 },
	} {
		w := newRig(t).newWorld(t)
		w.write(100, []byte("committed"))
		w.commit(w.history[1].content, true) // it changes no page, so only its position tells it from the next
		w.taken = 2
		w.survey()
		w.history = w.history[:2]
		w.taken = 1
		w.reopen(false)
		w.commit(w.history[1].content, false)
		if use(w) {
			t.Errorf("%s got a copy with a record that never committed", name)
		}
	}
}

func TestAHoldTakesLaterRecordsOnlyIfTheyChangeNoPage(t *testing.T) {
	t.Parallel()
	w := newRig(t).newWorld(t)
	w.write(100, []byte("one"))
	w.survey()
	for _, changes := range []bool{false, true} {
		if changes {
			w.write(100, []byte("two"))
			w.write(100, []byte("one"))
		} else {
			w.commit(w.history[1].content, false)
		}
		w.taken = w.Last()
		w.copies.catchUp(w.copies.lookup(w.name))
		h, err := w.copies.Hold(w.ctx, w.name, w.history[1].Version)
		if errors.Is(err, ErrDiverged) != changes {
			t.Fatalf("with changes %v, it gave %v", changes, err)
		} else if err == nil {
			h.Release()
		}
	}
	w.check(w.hold())
}

func TestAHoldChecksThePagesAgainstTheWriters(t *testing.T) {
	t.Parallel()
	w := newRig(t).newWorld(t)
	w.write(100, []byte("one"))
	w.survey()
	v := w.history[1].Version
	v.Sum++
	if _, err := w.copies.Hold(w.ctx, w.name, v); !errors.Is(err, ErrDiverged) || w.copies.Want(w.name, false) {
		t.Errorf("it gave %v, or kept the copy", err)
	}
}

func TestATakeoverRecallsAHold(t *testing.T) {
	t.Parallel()
	w := newRig(t).newWorld(t)
	w.write(100, []byte("one"))
	w.survey()
	h, err := w.copies.Hold(w.ctx, w.name, w.history[1].Version)
	w.check(err)
	w.check(h.Pages.Writer().WriteAt(w.ctx, []byte("a draft"), 100))
	released := make(chan struct{})
	go func() {
		<-h.Recalled()
		h.Release()
		close(released)
	}()
	w.reopen(true)
	<-released
	if err := w.hold(); !errors.Is(err, ErrNoCopy) {
		t.Errorf("a hold after the takeover gave %v", err)
	}
}

func TestAPreparedCopyTakesEachRecordAsItComes(t *testing.T) {
	t.Parallel()
	w := newRig(t).newWorld(t)
	defer w.close()
	w.survey()
	done := w.copies.Prepare(w.name)
	wake := <-w.wake
	for range 3 {
		w.write(100, noise(uint64(w.Last()), 300))
		w.taken = w.Last()
		wake()
		if wake = <-w.wake; w.copies.Applied(w.name) != w.Last() {
			t.Fatalf("it has applied txid %d of %d", w.copies.Applied(w.name), w.Last())
		}
	}
	done()
	w.check(w.hold())
}
