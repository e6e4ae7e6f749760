package keys

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
	"paddock/internal/cluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func newCountedWorld(t *testing.T) *world {
	leveltest.AtOldest(t)
	level.Own.Learn(level.Fifth.Stamp())
	return newWorld(t)
}

// count returns the state of one of AWS's keys after two counts, which is as many as a release takes.
func (w *world) count(key string) cluster.KeyCount {
	w.Helper()
	for range 2 {
		w.must(w.ring("counter").Count(w.Context()))
	}
	for _, e := range w.Current().EarlierKeys {
		if e.By == "key "+key {
			return e.KeyCount
		}
	}
	return cluster.KeyCount{}
}

func (w *world) next() Wrapping { return Wrapping{KMS: w.master("new"), Own: true} }

// before has something happen once, just before a call to storage.
func (w *world) before(node, kind, prefix string, then func()) {
	done := false
	w.ring(node).cfg.Storage = storage.Intercept(w.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == kind && strings.HasPrefix(call.Name, prefix) && !done {
			done = true
			then()
		}
		return run(ctx)
	})
}

func TestAMasterKeyIsReleasedOnlyOnceNoKeyNeedsIt(t *testing.T) {
	w := newCountedWorld(t)
	w.aws.Point("alias/books", "old")
	acme, other := w.mint("acme", Origin{KMS: w.master("old")}), w.mint("other", Origin{KMS: w.master("alias/books")})
	legacy := w.stored("other", other)
	legacy.By = "" // as release 0.6.0 stored it
	w.replace(legacy)
	w.must(w.ring("admin").Rewrap(t.Context(), w.stored("acme", acme), w.next(), nil))
	if c := w.count("old"); c.Released || !slices.Equal(c.Left.Tenants, []string{"other"}) {
		t.Fatalf("with a key that has it by another URL: %+v", c)
	}
	w.aws.Fail("old", "DisabledException")
	if c := w.count("old"); c.Released || !slices.Equal(c.Left.Unreadable, []string{"other"}) {
		t.Fatalf("with a key of which the service won't tell: %+v", c)
	}
	w.aws.Fail("old", "")
	w.must(w.ring("admin").Rewrap(t.Context(), legacy, w.next(), nil))

	level.Own = level.NewTracker(level.Own.Range)
	if c := w.count("old"); c.Released || !c.Counted || !c.Left.None() {
		t.Fatalf("while workers of release 0.6.0 may run: %+v", c)
	}
	restored := w.mint("restored", Origin{KMS: w.master("old")})
	if e := w.Current().EarlierKeys[0]; e.Counted {
		t.Fatalf("a count that found nothing outlasts a new key: %+v", e)
	}
	w.must(w.ring("admin").Rewrap(t.Context(), w.stored("restored", restored), w.next(), nil))
	level.Own.Learn(level.Fifth.Stamp())
	if c := w.count("old"); !c.Released {
		t.Fatalf("with no key left: %+v", c)
	}
	if _, err := w.ring("writer").Mint(t.Context(), "copy", lease.NewTenantID(), Origin{KMS: w.master("alias/books")}); err == nil || !w.count("old").Released {
		t.Errorf("a key under a released master key gives %v", err)
	}
}

func TestAForkFollowsARotationOrAShredOfItsSourceThatOvertakesIt(t *testing.T) {
	w := newCountedWorld(t)
	acme := w.mint("acme", Origin{KMS: w.master("old")})
	from := Origin{From: "acme", FromKey: acme.ID()}
	w.before("writer", "publish", PrefixOf("fork"), func() { w.must(w.ring("admin").Rewrap(t.Context(), w.stored("acme", acme), w.next(), nil)) })
	if r := w.stored("fork", w.mint("fork", from)); r.KMS != w.master("new") || !w.count("old").Released {
		t.Errorf("the fork is under %s", r.KMS)
	}
	w.before("writer", "publish", PrefixOf("late"), func() {
		_, err := w.ring("admin").Shred(t.Context(), w.stored("acme", acme))
		w.must(err)
	})
	if _, err := w.ring("writer").Mint(t.Context(), "late", lease.NewTenantID(), from); err == nil {
		t.Error("a fork is made that its source's shred didn't name")
	}
}

func TestKeysThatAnAliasLedAstrayAreMovedBeforeItsEarlierKeyIsReleased(t *testing.T) {
	w := newCountedWorld(t)
	w.aws.Point("alias/books", "last-year")
	w.order("alias/books")
	key := w.mint("acme", Origin{})
	w.order("alias/books")
	w.sweep() // to which the alias hasn't moved yet
	if c := w.count("last-year"); c.Released || c.Left.Keys != 1 {
		t.Fatalf("before the alias has moved: %+v", c)
	}
	w.aws.Point("alias/books", "this-year")
	w.count("last-year")
	if c, r := w.count("last-year"), w.stored("acme", key); !c.Released || r.By != "key this-year" {
		t.Fatalf("afterwards %+v, with the key under %s", c, r.By)
	}
	w.aws.Point("alias/books", "last-year")
	if _, err := w.ring("writer").Mint(t.Context(), "late", lease.NewTenantID(), Origin{}); api.CodeOf(err) != api.Unavailable {
		t.Errorf("a late answer for the earlier key gives %v", err)
	}
}

func TestADamagedRecordIsNamedAndStopsNoOtherKey(t *testing.T) {
	for what, damage := range map[string]func(*lease.Head){
		"text":    func(head *lease.Head) { head.Settings[1]++ },
		"deleted": func(head *lease.Head) { head.Deleted = true },
	} {
		w := newCountedWorld(t)
		damaged, sound := w.stored("acme", w.mint("acme", Origin{})), w.mint("bolt", Origin{})
		head := damaged.Head()
		head.Seq++
		damage(&head)
		w.must(w.storage.Publish(t.Context(), damaged.Name, head))
		w.order("next")
		if g := w.sweep(); !strings.HasPrefix(g.Left.Trouble, "acme: ") || w.stored("bolt", sound).KMS != w.master("next") || w.count("first").Released {
			t.Fatalf("with damaged %s: %+v", what, g)
		}
		_, err := w.ring("admin").Shred(t.Context(), damaged)
		if w.must(err); w.sweep().Rotating() || !w.count("first").Released {
			t.Errorf("after its shred: %+v", w.Current())
		}
	}
}

func TestAForkOfAnyTwoNamesIsNoted(t *testing.T) {
	w := newCountedWorld(t)
	source, fork := strings.Repeat("s", 63), strings.Repeat("f", 63)
	w.mint(fork, Origin{From: source, FromKey: w.mint(source, Origin{}).ID()})
	for r, err := range Scan(t.Context(), w.storage, PrefixOf(source)+forkMark) {
		if _, _, valid := Split(r.Name); err == nil && valid && len(r.Name) <= maxName && r.Fork() == fork {
			return
		}
	}
	t.Error("no note leads to it")
}

func TestABackupHoldsUpOnlyTheMasterKeysThatItMayNeed(t *testing.T) {
	e := cluster.EarlierKey{KMS: "hashivault://old", By: "transit/old version 1", Whole: true, KeyCount: cluster.KeyCount{Released: true, Changes: 5}}
	r := &cluster.Record{KeyBackups: []api.KeyBackup{
		{Where: "behind", Changes: 4}, {Where: "followed", Changes: 5}, {Where: "other era", Changes: 9, Era: 1},
		{Where: "lost", Changes: 5, Lost: api.LostKeys{Count: 1, KMS: []string{"hashivault://old?rate=9"}}},
		{Where: "lost another", Changes: 5, Lost: api.LostKeys{Count: 1, KMS: []string{"hashivault://other"}}},
	}}
	if got := BackupsUnder(r, e); !slices.Equal(got, []string{"behind", "other era", "lost"}) {
		t.Errorf("it is held up by %q", got)
	}
}

// A story has steps that overlap and are cut short. Before each of its writes, a step that stores one key may let others run, or lose its worker.
type story struct {
	*world
	rt      *rapid.T
	tenants []Record // whose creations have succeeded
	steps   int
}

var errDied = errors.New("the worker has died")

// mortal is the cluster record as a worker sees it that may die.
type mortal struct {
	*world
	dead *bool
}

func (m mortal) Refresh(ctx context.Context) (*cluster.Record, error) {
	if *m.dead {
		return nil, errDied
	}
	return m.world.Refresh(ctx)
}

func (s *story) worker(depth int) *Ring {
	s.steps++
	ring, dead := s.ring(fmt.Sprint("w", s.steps)), false
	ring.cfg.Records = mortal{s.world, &dead}
	ring.cfg.Storage = storage.Intercept(s.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if dead {
			return errDied
		}
		if call.Kind == "publish" && depth == 0 {
			for range rapid.IntRange(0, 3).Draw(s.rt, "steps between") {
				s.step(depth + 1)
			}
			dead = rapid.IntRange(0, 3).Draw(s.rt, "dies") == 0
		}
		return run(ctx)
	})
	return ring
}

func (s *story) step(depth int) {
	ctx, master := s.Context(), rapid.SampledFrom([]string{"first", "second", "third"}).Draw(s.rt, "master")
	some := rapid.SampledFrom(s.tenants).Draw(s.rt, "tenant")
	create := func(o Origin) {
		ring := s.worker(depth)
		name := fmt.Sprint("t", s.steps)
		if key, err := ring.Mint(ctx, name, lease.NewTenantID(), o); err == nil {
			s.tenants = append(s.tenants, Record{Name: NameOf(name, key.ID())})
		}
	}
	switch rapid.SampledFrom([]string{"import", "fork", "set", "set", "rotate"}).Draw(s.rt, "step") {
	case "import":
		create(Origin{KMS: s.master(master)})
	case "fork":
		create(Origin{From: some.TenantName(), FromKey: some.ID()})
	case "set":
		record, err := read(ctx, s.storage, some.Name)
		s.must(err)
		ring := s.worker(depth)
		_ = ring.Rewrap(ctx, record, ring.WrappingOf("", s.master(master)), func(context.Context) error { s.changed(some.TenantName()); return nil })
	case "rotate":
		s.order(master)
		s.sweep()
	}
	s.count("")
	for _, e := range s.Current().EarlierKeys {
		if e.Released {
			s.aws.Fail(strings.TrimPrefix(e.By, "key "), "NotFoundException")
		}
	}
}

func TestDestroyingEachMasterKeyThatIsReleasedLosesNoKey(t *testing.T) {
	devtest.Long(t)
	aws := newCountedWorld(t).aws
	rapid.Check(t, func(rt *rapid.T) {
		w := &world{T: t, aws: aws, storage: memory.New(), record: new(cluster.Record), rings: map[string]*Ring{}}
		for _, master := range []string{"first", "second", "third"} {
			aws.Fail(master, "")
		}
		w.order("first")
		s := &story{world: w, rt: rt, tenants: []Record{w.stored("acme", w.mint("acme", Origin{KMS: w.master("second")}))}}
		for range 4 {
			s.step(0)
		}
		for _, r := range s.tenants {
			if _, err := w.ring("fresh").Key(t.Context(), r.TenantName(), r.ID(), nil); err != nil {
				rt.Fatalf("%v, with %+v", err, w.Current().EarlierKeys)
			}
		}
	})
}
