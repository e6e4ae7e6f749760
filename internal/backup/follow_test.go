package backup

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

var followSeeds = flag.Uint64("follow-seeds", 10, "how many courses of a continuous backup to try")

func init() { refetches = backoff.Policy{First: time.Millisecond, Last: time.Millisecond} }

// A chase is a fleet with followers, whose rounds the test makes. Their fetches, listings and merges run as they will.
type chase struct {
	*fleet
	dice      *rand.Rand
	names     []string
	followers []*chaser
}

type chaser struct {
	*follower
	ctx  context.Context
	kill func()
}

func newChase(t *testing.T, seed uint64) *chase { return chaseOn(newRig(t), seed) }

func chaseOn(r *rig, seed uint64) *chase {
	c := &chase{fleet: newFleet(r), dice: rand.New(rand.NewPCG(seed, 1)), names: someNames(8)}
	for _, name := range []string{"w1", "w2", "w3"} {
		c.start(name, 1<<30)
	}
	c.divide(1)
	return c
}

func (c *chase) follow(share Share) *chaser {
	f := newFollower(c.cluster, c.used, share, slog.New(slog.NewTextHandler(c.Output(), nil)))
	ctx, cancel := context.WithCancel(c.Context())
	c.Cleanup(f.tasks.Wait)
	c.must(f.start(ctx))
	c.running.Store(f, true)
	return &chaser{f, ctx, func() { cancel(); c.running.Delete(f) }}
}

// divide kills the followers, and starts so many.
func (c *chase) divide(parts int) {
	for _, f := range c.followers {
		f.kill()
		f.tasks.Wait()
	}
	c.followers = nil
	for part := range parts {
		c.followers = append(c.followers, c.follow(Share{Part: part, Parts: parts}))
	}
}

func (c *chase) round() {
	c.Helper()
	for _, f := range c.followers {
		if err := f.step(f.ctx); !errors.Is(err, errFull) {
			c.must(err)
		}
	}
}

func (c *chase) roundsUntil(done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if c.round(); time.Since(began) > time.Minute {
			c.Fatal("the followers don't get there")
		}
	}
}

func (c *chase) catchUp() {
	c.Helper()
	now := c.now()
	c.roundsUntil(func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return !slices.ContainsFunc(c.followers, func(f *chaser) bool { return c.marks[f.Share].Before(now) })
	})
}

// snapshot is `paddock backup run` beside the followers.
func (c *chase) snapshot() {
	result, err := c.trySnapshot()
	if c.must(err); !result.Followed {
		c.Fatal("it made a pass of its own")
	}
}

func (c *chase) trySnapshot() (Result, error) {
	c.round()
	var result Result
	failure := make(chan error, 1)
	go func() {
		var err error
		result, err = c.run()
		failure <- err
	}()
	c.roundsUntil(func() bool { return len(failure) > 0 })
	err := <-failure
	return result, err
}

func (c *chase) name() string { return c.names[c.dice.IntN(len(c.names))] }

func (c *chase) worker() *worker {
	return c.workers[slices.Sorted(maps.Keys(c.workers))[c.dice.IntN(len(c.workers))]]
}

// writer opens a tenant, unless a worker that still runs has it.
func (c *chase) writer(name string) *writer {
	if w := c.open[name]; w != nil && c.workers[w.at.name] == w.at {
		return w
	}
	return c.take(name, c.worker())
}

func (c *chase) commits(name string, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range n {
		c.write(c.writer(name), 0, pages.PageSize)
	}
}

// happen has the cluster do one thing.
func (c *chase) happen() {
	c.mu.Lock()
	defer c.mu.Unlock()
	name, at := c.name(), c.worker()
	switch roll := c.dice.IntN(200); {
	case roll < 110:
		c.write(c.writer(name), c.dice.IntN(8), pages.PageSize*(1+c.dice.IntN(3)))
	case roll < 112:
		c.write(c.writer(name), 0, 300*pages.PageSize) // uploaded before its commit
	case roll < 142:
		c.checkpoint(c.writer(name), roll%2 == 0, roll%5 == 0)
	case roll < 162: // a move or a failover
		if old := c.open[name]; old != nil && old.at != at && roll%2 == 0 {
			old.attempt()
		}
		c.take(name, at)
	case roll < 172:
		if c.delete(name, at); roll%2 == 0 {
			c.create(name, at)
		}
	case roll < 178:
		c.configure(c.writer(name), 1+c.dice.Int64N(1000))
	case roll < 186:
		at.silent = roll%4 == 0
	case roll < 192:
		c.start(at.name, []int64{20 << 10, 1 << 30}[roll%2])
	case roll < 194:
		c.start(fmt.Sprint("w", c.dice.IntN(6)), 1<<30)
	case roll < 197 && len(c.workers) > 1:
		delete(c.workers, at.name)
		c.removed++
	case c.open[name] != nil: // its log is lost, and that is accepted. Its txids come again
		lost := len(c.open[name].log)
		c.drop(name)
		c.acknowledge(c.take(name, at))
		for range c.dice.IntN(lost + 2) {
			c.write(c.open[name], 0, pages.PageSize)
		}
	}
}

// trouble befalls the followers or the place.
func (c *chase) trouble() {
	switch c.place.before.Store(nil); c.dice.IntN(16) {
	case 0:
		c.divide(1 + c.dice.IntN(3))
	case 1: // one is started again, though it still runs
		i := c.dice.IntN(len(c.followers))
		old := c.followers[i]
		c.followers[i] = c.follow(old.Share)
		if err := old.step(old.ctx); !errors.Is(err, errSucceeded) {
			c.Fatalf("a follower that has a successor got %v", err)
		}
		old.kill()
	case 2, 3:
		var writes atomic.Int64
		every := 1 + c.dice.Int64N(3)
		refuse := func(string) error { return map[bool]error{true: errFull}[writes.Add(1)%every == 0] }
		c.place.before.Store(&refuse)
	case 4:
		c.snapshot()
	case 5, 6, 7:
		if _, err := Prune(c.Context(), c.cluster, c.place, 0); !errors.Is(err, errStarting) {
			c.must(err)
		}
	case 8, 9, 10:
		c.catchUp()
	}
}

func TestAContinuousBackupNeverClaimsMoreThanItHasAndCatchesUpExactly(t *testing.T) {
	t.Parallel()
	for seed := range *followSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newChase(t, seed)
			var held Cut
			var want map[string]books
			for step := range 40 {
				for range c.dice.IntN(12) {
					c.happen()
				}
				c.trouble()
				c.round()
				if c.keepsItsWord(); step == 20 {
					c.place.before.Store(nil)
					c.catchUp()
					var err error
					held, err = Freeze(t.Context(), c.place, "", "drill", false)
					c.must(err)
					want = maps.Clone(c.tenants)
				}
			}
			c.place.before.Store(nil)
			c.catchUp()
			c.must(c.holds("", c.tenants))
			c.must(c.holds(held.Snapshot, want))
			c.viewHas(held, want)
		})
	}
}

func (c *chase) viewHas(cut Cut, want map[string]books) {
	c.Helper()
	view, err := OpenView(c.Context(), c.place, cut)
	c.must(err)
	var names []string
	for listed, err := range view.After(c.Context(), false, "") {
		c.must(err)
		found, ok, err := view.Find(c.Context(), listed.Name)
		if b := want[listed.Name]; !ok || found.Last() != b.txid || listed.Last() != b.txid || found.Head.Tenant != b.id {
			c.Fatalf("the view lists %+v, and finds %+v, %v", listed, found, err)
		}
		names = append(names, listed.Name)
	}
	if !slices.Equal(names, slices.Sorted(maps.Keys(want))) || !slices.IsSorted(view.Splits()) {
		c.Fatalf("the view has %v, and splits at %v", names, view.Splits())
	}
}

func TestCommitsCostNoRequestsOfTheirOwnAndLayersStayFew(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	for _, name := range c.names {
		c.commits(name, 1)
	}
	c.catchUp()
	var writes atomic.Int64
	c.place.before.Store(new(func(string) error { writes.Add(1); return nil })) //nolint:unparam // it only counts
	c.reads.Store(0)
	const rounds = 100
	for range rounds {
		for _, name := range c.names {
			c.commits(name, 1)
		}
		c.round()
		c.followers[0].tasks.Wait()
	}
	if layers := len(c.followers[0].stack); writes.Load() > 2*rounds+rounds/(fanIn-1) || c.reads.Load() > 0 || layers > 2*fanIn {
		t.Errorf("%d rounds made %d writes, read %d files, and left %d layers", rounds, writes.Load(), c.reads.Load(), layers)
	}
	c.keepsItsWord()
}

func TestASnapshotAndAPruneEraseADeletedTenantFromAContinuousBackup(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	for _, name := range []string{"kept", "erased"} {
		c.commits(name, 2)
		c.locked(func() { c.checkpoint(c.writer(name), false, false) })
	}
	c.catchUp()
	c.commits("erased", 2)
	c.catchUp()
	id := c.tenants["erased"].id.String()
	c.mu.Lock()
	c.delete("erased", c.worker())
	c.mu.Unlock()
	c.snapshot()
	c.prune()
	c.must(c.holds("", c.tenants))
	for _, key := range c.place.keys("") {
		stored, _ := c.place.Get(t.Context(), key)
		if text, _ := decompressor.DecodeAll(stored, nil); strings.Contains(key, id) || bytes.Contains(text, []byte("erased")) {
			t.Errorf("%s has a trace of it", key)
		}
	}
}

func TestATenantThatCantBeCopiedHoldsBackTheLagButNotTheOthers(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 1)
	c.sleep("a")
	c.commits("b", 1)
	c.unreadable.Store("a")
	now := c.now()
	for range 2 { // and after a restart
		c.roundsUntil(func() bool {
			s, err := Load(t.Context(), c.place, "")
			return err == nil && s.Time.After(now) && slices.Equal(s.Missed, []string{"a"})
		})
		c.keepsItsWord()
		c.divide(1)
		c.round()
	}
	if len(c.marks) > 0 {
		t.Errorf("the lag went by %v", c.marks)
	}
	c.unreadable.Store("")
	c.catchUp()
	c.must(c.holds("", c.tenants))
}

func TestAFollowerFetchesHistoryThatWasOutOfReach(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.touch("a", "a")
	var back atomic.Bool
	c.admin.Storage = unsure{c.storage, map[string][]string{"a": c.files("a")[:1]}, &back}
	c.touch("a")
	c.catchUp()
	if c.holds("", c.tenants) == nil {
		t.Fatal("nothing was out of reach")
	}
	back.Store(true)
	c.roundsUntil(func() bool { return c.holds("", c.tenants) == nil })
}

func TestASnapshotBesideAFollowerReportsLostHistoryOnce(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.touch("a", "a")
	lost := c.files("a")[0]
	c.touch("a", "b")
	c.lose("a", lost)
	c.catchUp()
	c.divide(2)
	if result, err := c.trySnapshot(); err == nil || !slices.Equal(result.Gaps, []string{"a"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	c.snapshot()
	c.divide(1)
	c.snapshot()
}

func TestAllThatHappensWhileACheckpointIsCopiedIsKept(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*chase){
		"commits": func(c *chase) { c.commits("a", 2); c.catchUp() },
		"a prune": func(c *chase) { c.snapshot(); c.prune() },
		"commits that nobody tells of": func(c *chase) {
			c.mu.Lock()
			c.open["a"].at.silent = true
			c.mu.Unlock()
			c.commits("a", 2)
			f, now := c.followers[0], c.now()
			c.roundsUntil(func() bool {
				f.mu.Lock()
				defer f.mu.Unlock()
				return f.proved.After(now) && !f.listing
			})
			f.listAfter = time.Now().Add(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChase(t, 0)
			c.commits("a", 1)
			c.catchUp()
			c.place.slow.Lock()
			c.mu.Lock()
			c.checkpoint(c.writer("a"), false, false)
			c.mu.Unlock()
			c.roundsUntil(func() bool { return len(c.place.keys(filesFolder)) > 0 })
			meanwhile(c)
			c.place.slow.Unlock()
			c.followers[0].tasks.Wait()
			c.round()
			c.must(c.holds("", c.tenants))
		})
	}
}

// A dawdlingPlace has something happen once, right after it has listed the tips.
type dawdlingPlace struct {
	Place
	meanwhile func()
}

func (p dawdlingPlace) List(ctx context.Context, folder string, visit func(string, Tier) error) error {
	if folder == tipsFolder {
		defer p.meanwhile()
	}
	return p.Place.List(ctx, folder, visit)
}

func TestAReaderOutlastsTheTipsThatItListed(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.catchUp()
	_, err := Load(t.Context(), dawdlingPlace{c.place, sync.OnceFunc(func() {
		for range tipsKept + 1 {
			c.round()
		}
	})}, "")
	c.must(err)
}

func TestPassesAndFollowersBuildOnEachOther(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	for range 3 {
		c.commits("a", 2)
		c.mu.Lock()
		c.checkpoint(c.writer("a"), true, false)
		c.mu.Unlock()
		c.catchUp()
		paused := c.followers[0]
		paused.tasks.Wait()
		c.round()

		c.reads.Store(0)
		c.ahead.Add(int64(2 * stoppedAfter))
		c.must(c.holds(c.mustRun().Snapshot, c.tenants))
		if c.prune(); len(c.place.keys(layersFolder)) > 0 {
			t.Errorf("a prune after a pass left %v", c.place.keys(layersFolder))
		}
		if err := paused.step(paused.ctx); !errors.Is(err, errOvertaken) {
			t.Fatalf("a follower that woke up after a pass got %v", err)
		}
		c.must(c.holds("", c.tenants))
		c.divide(1)
		if c.catchUp(); c.reads.Load() > 0 {
			t.Fatalf("%d files were copied again", c.reads.Load())
		}
	}
}

func TestAFenceStopsFollowersPassesAndPrunes(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.snapshot()
	c.commits("a", 2)
	c.catchUp()
	want, marks := maps.Clone(c.tenants), maps.Clone(c.marks)
	cut, err := Freeze(t.Context(), c.place, "", "new", true)
	c.must(err)
	c.commits("a", 2)
	_, runErr := c.run()
	_, pruneErr := Prune(t.Context(), c.cluster, c.place, 0)
	for _, err := range []error{c.followers[0].step(c.followers[0].ctx), runErr, pruneErr} {
		if !errors.Is(err, errFenced) || !maps.Equal(marks, c.marks) {
			t.Errorf("got %v, and the mark went from %v to %v", err, marks, c.marks)
		}
	}
	c.viewHas(cut, want)
	cut.By = "" // as if the place were read-only
	c.viewHas(cut, want)
}

func TestPruningSparesAHeldSnapshotUntilItIsReleased(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.touch("a")
	first, want := r.mustRun().Snapshot, maps.Clone(r.tenants)
	_, release, err := Hold(t.Context(), r.place, first)
	r.must(err)
	r.remove("a")
	r.mustRun()
	r.prune()
	r.must(r.holds(first, want))
	release()
	if r.prune(); len(r.place.keys(filesFolder)) > 0 {
		t.Errorf("the place still has %v", r.place.keys(filesFolder))
	}
}

func TestMergedLayersOfManyPacksGiveEachNamesLatest(t *testing.T) {
	t.Parallel()
	r, dice := newRig(t), rand.New(rand.NewPCG(1, 1))
	src, want := &source{place: r.place}, map[string]piece{}
	var layers []*layer
	for range 4 {
		l, err := writeLayer(t.Context(), r.place, "", func(yield func(piece, error) bool) {
			for i := dice.IntN(3); i < 3000; i += 1 + dice.IntN(3) {
				p := piece{row: row{Name: fmt.Sprintf("t%04d", i), Log: [][]byte{make([]byte, dice.IntN(12<<10))}}}
				_, _ = r.random.Read(p.Log[0]) // it never fails
				switch was := want[p.Name]; {
				case dice.IntN(20) == 0:
					p.gone, p.Log = true, nil
					want[p.Name] = p
				case was.Head == nil || dice.IntN(10) == 0:
					p.Head = []byte{byte(i)}
					want[p.Name] = p
				default:
					p.after, was.Log = lease.TXID(len(was.Log)), slices.Concat(was.Log, p.Log)
					want[p.Name] = was
				}
				yield(p, nil)
			}
		})
		r.must(err)
		layers = append(layers, l)
	}
	merged, err := writeLayer(t.Context(), r.place, "", merge(src.layers(t.Context(), layers, "")))
	r.must(err)
	for p, err := range src.layer(t.Context(), &layer{ID: merged.ID, Directory: merged.Directory}, "") {
		if r.must(err); !bytes.Equal(p.append(nil), want[p.Name].append(nil)) {
			t.Fatalf("%s differs", p.Name)
		}
		delete(want, p.Name)
	}
	if len(want) > 0 || len(merged.keys()) < 2 {
		t.Errorf("its %d packs lack %d names", len(merged.keys()), len(want))
	}
	if _, err := writeLayer(t.Context(), r.place, "", merge(src.layers(t.Context(), slices.Delete(layers, 1, 2), ""))); !errors.Is(err, errDamaged) {
		t.Errorf("a merge without one layer gave %v", err)
	}
}

func FuzzPiece(f *testing.F) {
	f.Add(piece{row: row{Name: "a", Head: []byte{2}, Files: []file{{Run: "r"}}, Log: [][]byte{{1, 2}}}, after: 7}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.NewReader(data)
		if once := readPiece(in).append(nil); in.Close() == nil && !bytes.Equal(readPiece(wire.NewReader(once)).append(nil), once) {
			t.Errorf("%x changes when it is read again", once)
		}
	})
}

func TestAPruneSaysWhatItCouldNotErase(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("slow", 1)
	c.commits("erased", 1)
	c.catchUp()
	_, release, err := Hold(t.Context(), c.place, "")
	c.must(err)
	c.place.slow.Lock()
	c.locked(func() { c.checkpoint(c.writer("slow"), false, false) })
	c.roundsUntil(func() bool { return len(c.place.keys(filesFolder)) > 0 })
	c.commits("erased", 1)
	c.catchUp()
	c.locked(func() { c.delete("erased", c.worker()) })
	c.snapshot()
	if pruned, err := Prune(t.Context(), c.cluster, c.place, 0); err != nil || pruned.Spared == 0 || len(pruned.Holds) != 1 {
		t.Errorf("beside a copy and a hold it gave %+v, %v", pruned, err)
	}
	c.place.slow.Unlock()
	release()
	c.followers[0].tasks.Wait()
	c.round()
	if pruned, err := Prune(t.Context(), c.cluster, c.place, 0); err != nil || pruned.Spared+len(pruned.Holds) > 0 {
		t.Errorf("afterwards it gave %+v, %v", pruned, err)
	}
}

func TestALayerWithAnyByteChangedOrCutOffIsCalledDamaged(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	dir := t.TempDir()
	place, err := OpenPlace(t.Context(), dir)
	r.must(err)
	l, err := writeLayer(t.Context(), place, "", func(yield func(piece, error) bool) {
		for i := range blockNames + 1 {
			yield(piece{row: row{Name: fmt.Sprintf("t%04d", i), Head: []byte{1}}}, nil)
		}
	})
	r.must(err)
	whole, err := place.Get(t.Context(), l.key(0))
	r.must(err)
	for i := range whole {
		for _, damaged := range [][]byte{whole[:i], slices.Concat(whole[:i], []byte{whole[i] ^ 1}, whole[i+1:])} {
			r.must(errors.Join(os.Remove(filepath.Join(dir, l.key(0))), os.WriteFile(filepath.Join(dir, l.key(0)), damaged, 0o600)))
			if _, err := (&copier{place: place}).soundLayers(t.Context(), []*layer{{ID: l.ID, Directory: l.Directory}}); !errors.Is(err, errDamaged) {
				t.Fatalf("at byte %d of %d it gave %v", i, len(damaged), err)
			}
		}
	}
}

func TestAFollowerCopiesCommitsUnderALeaseNumberThatIsUsedAgain(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 1)
	c.sleep("a")
	old, err := c.storage.Read(t.Context(), "a")
	c.must(err)
	copied := memory.New()
	files, err := c.storage.ListFiles(t.Context(), "a")
	for _, f := range files {
		data := make([]byte, f.Size)
		err = errors.Join(err, c.storage.ReadFile(t.Context(), "a", f.Name, 0, data), copied.PutFile(t.Context(), "a", old.Head.Lease, f.Name, data))
	}
	c.must(errors.Join(err, copied.Publish(t.Context(), "a", old.Head)))
	c.commits("a", 3)
	c.catchUp()
	had := maps.Clone(c.tenants)

	c.followers[0].tasks.Wait()
	c.locked(func() {
		c.drop("a")
		c.storage, c.admin.Storage, c.cache = copied, copied, pagestest.NewCache(t, copied)
	})
	c.commits("a", 1)
	c.catchUp()
	c.must(c.holds("", c.tenants))
	c.hasAside(had)
}

func TestATenantThatKeepsFailingDoesNotFillThePlace(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		c := newChase(t, 0)
		for page := range 3 {
			c.locked(func() { c.write(c.writer("a"), 100*page, 100*pages.PageSize) })
			c.sleep("a")
		}
		listed, err := c.storage.ListFiles(t.Context(), "a")
		c.must(err)
		var mended atomic.Bool
		c.locked(func() { c.admin.Storage = spoiled{c.storage, listed[len(listed)-1].Name, damaged, &mended} })
		f := c.followers[0]
		failTo := func(failures int) {
			c.roundsUntil(func() bool {
				f.mu.Lock()
				defer f.mu.Unlock()
				return f.needs["a"] != nil && f.needs["a"].failures >= failures
			})
		}
		if failTo(8); len(c.place.keys(filesFolder)) > len(listed) {
			t.Errorf("the place has %d objects for %d files", len(c.place.keys(filesFolder)), len(listed))
		}
		c.misses("a")
		c.prune()
		mended.Store(true)
		c.catchUp()
		c.snapshot()
		c.prune()
		c.must(c.holds("", c.tenants))
	}
}

// spoiled is storage that has damaged or lost a file, until it is mended.
type spoiled struct {
	storage.Storage
	file    string
	damaged bool
	mended  *atomic.Bool
}

func (s spoiled) ListFiles(ctx context.Context, name string, opts ...storage.FilesOption) ([]storage.File, error) {
	files, err := s.Storage.ListFiles(ctx, name, opts...)
	return slices.DeleteFunc(files, func(f storage.File) bool { return f.Name == s.file && !s.damaged && !s.mended.Load() }), err
}

func (s spoiled) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	if file == s.file && !s.mended.Load() {
		clear(dst)
		return nil
	}
	return s.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
}

func TestAFollowerThatCantStartBlocksNoPrune(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 1)
	c.snapshot()
	c.divide(0)
	c.place.before.Store(new(func(key string) error {
		if strings.HasPrefix(key, layersFolder) {
			return errFull
		}
		return nil
	}))
	if err := Follow(t.Context(), c.cluster, c.place, Share{Parts: 1}, slog.New(slog.DiscardHandler), func() {}); !errors.Is(err, errFull) {
		t.Fatal(err)
	}
	c.prune()

	c.place.before.Store(nil)
	for _, parts := range []int{1, 1, 0} { // each is killed before its first tip
		c.divide(parts)
	}
	_, refusal := Prune(t.Context(), c.cluster, c.place, 0)
	_, named, _ := strings.Cut(fmt.Sprint(refusal), "delete these objects: ")
	for key := range strings.SplitSeq(named, ", ") {
		c.place.objects.Delete(key)
	}
	c.prune()
	c.must(c.holds("", c.tenants))
}
