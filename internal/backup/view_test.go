package backup

import (
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"testing"
)

func TestANameCanBeFoundFromALockedThread(t *testing.T) {
	r := newRig(t)
	r.touch("acme")
	view, err := OpenView(t.Context(), r.place, Cut{Snapshot: r.mustRun().Snapshot})
	r.must(err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, ok, err := view.Find(t.Context(), "acme"); !ok {
		t.Errorf("it isn't found: %v", err)
	}
}

func TestAViewWithoutADamagedBlockShowsNoTenantAsItWasEarlier(t *testing.T) {
	t.Parallel()
	advice := regexp.MustCompile(`up to (\S+), which --without (\S+)`)
	for seed := range *followSeeds {
		c := newChase(t, seed)
		for range 6 {
			for range 5 {
				c.happen()
			}
			c.catchUp()
		}
		cut, err := Freeze(t.Context(), c.place, "", "new", true)
		c.must(err)
		open := func(without ...string) *View {
			view, err := OpenView(t.Context(), c.place, cut)
			c.must(err)
			view.giveUp(without)
			return view
		}
		for _, l := range open().snapshot.layers() {
			for _, k := range *l.blocks.Load() {
				if err := open().checkWithout(t.Context(), []string{l.blockKey(k)}); err == nil {
					t.Fatal("a sound block may be given up")
				}
				sound, err := c.place.Get(t.Context(), l.key(k.Pack))
				c.must(err)
				rotten := slices.Clone(sound)
				rotten[k.Offset]++
				c.must(c.place.Put(t.Context(), l.key(k.Pack), rotten))

				_, _, err = open().Find(t.Context(), k.last)
				told := advice.FindStringSubmatch(fmt.Sprint(err))
				if told == nil || told[1] != k.last {
					t.Fatalf("seed %d: the damage gave %v", seed, err)
				}
				c.must(open().checkWithout(t.Context(), told[2:]))
				view, want := open(told[2]), maps.Clone(c.tenants)
				for _, name := range c.names {
					if view.hides(view.snapshot, name) {
						delete(want, name)
					}
					if f, ok, err := view.Find(t.Context(), name); err != nil || f.Last() != want[name].txid || f.Head.Tenant != want[name].id {
						t.Fatalf("seed %d: %s is found as %+v, %v, %v", seed, name, f, ok, err)
					}
				}
				for f, err := range view.After(t.Context(), false, "") {
					if b, ok := want[f.Name]; err != nil || !ok || f.Last() != b.txid {
						t.Fatalf("seed %d: the view lists %+v, %v", seed, f, err)
					}
					delete(want, f.Name)
				}
				if len(want) > 0 {
					t.Fatalf("seed %d: the view lacks %d tenants", seed, len(want))
				}
				c.must(c.place.Put(t.Context(), l.key(k.Pack), sound))
			}
		}
	}
}

func TestTheCacheOfAViewGoesByBytesButKeepsTheLatest(t *testing.T) {
	t.Parallel()
	c := newPieceCache(10_000)
	for i, step := range []struct{ bytes, kept int }{{3000, 1}, {3000, 2}, {3000, 3}, {3000, 3}, {50_000, 1}, {10, 1}, {10, 2}} {
		c.add(fmt.Sprint(i), []piece{{row: row{Log: [][]byte{make([]byte, step.bytes)}}}})
		if _, ok := c.get(fmt.Sprint(i)); !ok || c.lists.Len() != step.kept {
			t.Fatalf("after step %d it has %v", i, c.lists.Keys())
		}
	}
}

func TestTheFenceEndsUpNamingTheCutOfTheRunThatBeganTheRestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	early := r.mustRun().Snapshot
	r.touch("a")
	r.mustRun()
	won, err := Freeze(t.Context(), r.place, early, "new_one", true)
	r.must(err)
	_, err = Freeze(t.Context(), r.place, "", "new_other", true)
	r.must(err)
	r.must((&Restore{Cut: won, place: r.place, by: "new"}).release(t.Context()))
	if view, err := restoredView(t.Context(), r.place); err != nil || view.snapshot.ID != early {
		t.Errorf("the old cluster would be compared with %+v, %v", view, err)
	}
}
