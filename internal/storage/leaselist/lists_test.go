package leaselist

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

var seeds = flag.Uint64("seeds", 3, "how many random histories to try")

// Workers are killed, stop, and run beside their own earlier starts, while calls fail and arrive late.
func TestNoLeaseAndNoChangeIsEverMissed(t *testing.T) {
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			running := []*process{w.start("w0"), w.start("w1"), w.start("w2"), w.start("w1")}
			reader := w.start("reader")
			time.Sleep(time.Minute)
			w.with(func() { w.faults = 15 })
			w.tasks.Go(func() { followChanges(w, reader) })
			name := func() string { return fmt.Sprint("t", w.intn(1+w.intn(60))) }
			for range 400 {
				i := w.intn(len(running))
				switch p := running[i]; w.intn(40) {
				case 0:
					p.kill()
					running[i] = w.start(p.Worker)
				case 1:
					p.stop()
					_ = p.Close(t.Context())
					running[i] = w.start(p.Worker)
				case 2:
					p.stop() // as if paused, but for its requests
				case 9:
					w.mistaken.Store(w.intn(2) == 0)
				case 3, 4:
					p.hold(name(), name(), name())
				case 5, 6:
					p.Expect(name(), w.intn(2) == 0)
				case 7, 8:
					time.Sleep(time.Duration(w.intn(25)) * time.Minute)
				default:
					w.tasks.Go(func() { _ = p.publish(name(), w.intn(2) == 0) })
					time.Sleep(time.Duration(w.intn(1+w.intn(300))) * time.Millisecond)
				}
			}
			if t.Failed() {
				t.Log("seed", seed)
			}
		})
	}
}

// followChanges checks each answer against the heads.
func followChanges(w *world, reader *process) {
	var cursor storage.Cursor
	var since time.Time
	complete := 0
	for w.sleep(time.Duration(w.intn(120)) * time.Second) {
		var changed map[string]time.Time
		var heads map[string]lease.Head
		w.with(func() { changed, heads = maps.Clone(w.changed), maps.Clone(w.heads) })
		var changes storage.Changes
		err := errFault
		for err != nil && w.Context().Err() == nil {
			changes, err = reader.Changes(w.Context(), cursor)
		}
		for name, at := range changed {
			if changes.Complete && (at.After(since) || !heads[name].Cold()) && !slices.Contains(changes.Names, name) {
				w.Errorf("after %v the changes lack %s, which changed %v ago", time.Since(w.began), name, time.Since(at))
			}
		}
		if cursor, since = changes.Next, time.Now(); changes.Complete {
			complete++
		}
	}
	if complete < 10 {
		w.Errorf("only %d answers were complete", complete)
	}
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { test(newWorld(t, 1)) })
}

func (p *process) leases(writers ...string) (names []string) {
	p.Helper()
	var chosen func(string) bool
	if writers != nil {
		chosen = func(worker string) bool { return slices.Contains(writers, worker) }
	}
	found, err := p.Leases(p.Context(), chosen)
	p.must(err)
	for _, e := range found {
		names = append(names, e.Name)
	}
	return names
}

func (p *process) changes(since storage.Cursor) storage.Changes {
	p.Helper()
	changes, err := p.Changes(p.Context(), since)
	p.must(err)
	return changes
}

// fill stores cold heads, and open ones that no list has.
func (w *world) fill(cold int, open ...string) {
	w.with(func() {
		for i := range cold {
			w.heads[fmt.Sprint("cold-", i)] = lease.Head{Version: lease.Version{Lease: 1}}
		}
		for _, name := range open {
			w.heads[name], w.unchecked = lease.Head{Version: lease.Version{Lease: 1}, Members: []lease.Member{{Node: "w1"}}}, true
		}
	})
}

func TestListsCountOnlyAfterAPassInTheirEra(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(300, "old")
		w.with(func() { w.unread["cold-7"] = true })
		p := w.start("w0")
		expect := func(trusted bool, want ...string) {
			w.Helper()
			var got []string
			if _, reads := w.count(func() { got = p.leases("w1") }); !slices.Equal(got, want) || reads < 300 != trusted || (p.changes(nil).Next != nil) != trusted {
				w.Fatalf("%d reads found %v", reads, got)
			}
		}
		time.Sleep(4 * time.Second)
		p.kill() // in the middle of the pass
		p = w.start("w0")
		time.Sleep(time.Minute)
		expect(true, "cold-7", "old")
		w.with(func() { clear(w.unread) })
		time.Sleep(2 * time.Hour)
		expect(true, "old")

		cursor := p.changes(nil).Next
		p.stop()
		w.fill(0, "copied")
		w.era.Store(1)
		expect(false, "copied", "old")
		p = w.start("w0")
		time.Sleep(time.Minute)
		if expect(true, "copied", "old"); p.changes(cursor).Complete {
			w.Error("a cursor outlasted its era")
		}
	})
}

func TestADamagedListIsNeverTakenForShort(t *testing.T) {
	for _, key := range []string{summaryFolder + "w1", laneKey("w1", 1), rootKey} {
		inWorld(t, func(w *world) {
			first, second := w.start("w0"), w.start("w1")
			w.fill(100)
			time.Sleep(time.Minute)
			cursor := first.changes(nil).Next
			w.must(second.publish("open", true))
			second.kill()
			w.with(func() { w.objects[key], w.unchecked = []byte("damaged"), true })
			for _, wait := range []time.Duration{0, time.Minute, time.Hour} {
				time.Sleep(wait)
				if got := first.leases(); !slices.Equal(got, []string{"open"}) || first.changes(cursor).Complete {
					w.Errorf("with %s damaged, the leases are %v after %v", key, got, wait)
				}
			}
			if _, reads := w.count(func() { first.leases() }); reads > 2 {
				w.Errorf("with %s damaged, it still reads %d heads", key, reads)
			}
		})
	}
}

func TestChangesAreInDoubtOnceAListHasGoneBackOrLostItsPast(t *testing.T) {
	for _, mishap := range []string{"none", "a drop is lost", "the list is lost", "the list goes back"} {
		inWorld(t, func(w *world) {
			first, second := w.start("w0"), w.start("w1")
			change := func(name string) {
				w.must(second.publish(name, false))
				time.Sleep(2 * tidyEvery)
			}
			change("a")
			var copied map[string][]byte
			w.with(func() { copied = maps.Clone(w.objects) })
			change("b")
			cursor := first.changes(nil).Next
			if mishap == "the list goes back" {
				w.with(func() { w.objects = copied })
			}
			change("c")
			change("d")
			w.with(func() {
				delete(w.objects, map[string]string{"a drop is lost": dropKey("w1", 3), "the list is lost": summaryFolder + "w1"}[mishap])
			})
			if got := first.changes(cursor); got.Complete != (mishap == "none") || got.Complete && !slices.Equal(got.Names, []string{"c", "d"}) {
				w.Errorf("when %s, the changes are %+v", mishap, got)
			}
		})
	}
}

func TestANameThatOpensWhileItsListIsTidiedStays(t *testing.T) {
	inWorld(t, func(w *world) {
		p := w.start("w1")
		p.stop()
		for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 5 * time.Millisecond {
			w.must(p.publish("t", false))
			for i := range 200 { // whose heads take a while to read
				p.Expect(fmt.Sprint("other-", i), true)
			}
			time.Sleep(time.Second)
			var closing sync.WaitGroup
			closing.Go(func() { w.must(p.Close(w.Context())) })
			time.Sleep(delay)
			w.must(p.publish("t", true))
			closing.Wait()
		}
	})
}

func TestWhatListsCost(t *testing.T) {
	inWorld(t, func(w *world) {
		first, p := w.start("w0"), w.start("w1")
		time.Sleep(time.Minute)
		var names []string
		for i := range 1200 {
			names = append(names, fmt.Sprint("t", i))
		}
		all := func(open bool) func() {
			return func() {
				var publishing sync.WaitGroup
				for _, name := range names {
					publishing.Go(func() { w.must(p.publish(name, open)) })
				}
				publishing.Wait()
			}
		}
		w.with(func() { w.unchecked = true }) // which would take long
		costs := func(what string, writes, reads int, do func()) {
			w.Helper()
			if wrote, read := w.count(do); wrote > writes || read > reads {
				w.Errorf("%s takes %d writes and %d reads", what, wrote, read)
			}
		}
		costs("an idle hour", 0, 0, func() { time.Sleep(time.Hour) })
		costs("becoming a standby", 3, 0, func() { p.hold(names...); time.Sleep(10 * time.Second) })
		costs("staying one for an hour", 13, 0, func() { time.Sleep(time.Hour + time.Minute) })
		costs("taking over", 0, 0, all(true))
		costs("sleeping, and waking again", 0, 0, func() { all(false)(); p.hold(); time.Sleep(time.Minute); all(true)(); all(false)() })
		costs("leaving the list", 3, 0, func() { time.Sleep(time.Hour) })
		costs("a search with none open", 0, 0, func() { first.leases() })
		costs("waking all at once", 2*lanes, 0, all(true))
		all(false)()
		p.stop()
		w.must(p.Close(w.Context()))
		costs("a search after a clean stop", 0, 0, func() { first.leases() })

		p = w.start("w1")
		all(false)()
		p.kill()
		time.Sleep(2 * time.Hour)
		costs("a search once a worker has been gone for long", 0, 0, func() { first.leases() })
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(&summary{tag: 1, names: []string{"a"}, last: drop{1, 2, 3, []string{"b"}}}))
	f.Add(encode(&root{tag: 1, era: "0", unread: []string{"a"}}))
	f.Add([]byte(cursor{1, map[string]drop{"w": {number: 1, tag: 3}}}.encode()))
	f.Fuzz(func(t *testing.T, b []byte) {
		decodeCursor(b)
		for _, o := range []object{new(summary), new(lane), new(drop), new(root)} {
			o.read(wire.NewReader(b[min(1, len(b)):])) // as if the checksum were right
			if decode(b, o) == nil && decode(encode(o), o) != nil {
				t.Errorf("%+v can't be read back", o)
			}
		}
	})
}
