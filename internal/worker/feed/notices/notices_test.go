package notices

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var errFault = errors.New("a fault")

// A world has three workers, and tenants that are only heads.
type world struct {
	t       *testing.T
	storage storage.Storage
	workers [3]*Fleet
	silent  [3]bool
	around  func(run func() error) error // each of the workers' calls to storage
}

// tagging gives tags to the heads of half of the names, as S3 does to all.
type tagging struct{ storage.Storage }

func (s tagging) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	page, err := s.Storage.List(ctx, q)
	for i, e := range page.Entries {
		if e.Name[len(e.Name)-1]%2 == 0 {
			continue
		}
		if e.Tag = uint64(e.Head.Lease); e.Tag == q.Known[e.Name] {
			e.Head, e.Known = lease.Head{}, true
		}
		page.Entries[i] = e
	}
	return page, err
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, storage: tagging{memory.New()}, around: func(run func() error) error { return run() }}
	for i := range w.workers {
		w.restart(i, 0)
	}
	return w
}

func (w *world) restart(i int, skew time.Duration) {
	s := storage.Intercept(w.storage, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		return w.around(func() error { return run(ctx) })
	})
	w.workers[i] = New(Config{
		Ledger: NewLedger(2 * pageEntries), Survey: func(func(State)) {}, Workers: func() []string { return []string{"0", "1", "2"} },
		Ask: func(_ context.Context, worker string, question []byte) ([]byte, error) {
			if i := must(strconv.Atoi(worker)); !w.silent[i] {
				return w.workers[i].Answer(question)
			}
			return nil, errFault
		},
		Storage: s, Restored: func(lease.Head) lease.TXID { return 0 }, Elected: func() bool { return true },
		Settled: func(ctx context.Context, name string) (lease.Head, error) {
			state, err := s.Read(ctx, name)
			return state.Head, err
		},
		Now: func() time.Time { return time.Now().Add(skew) },
	})
}

// change creates a tenant, or else commits to it or deletes it.
func (w *world) change(worker int, name string, deletes bool) string {
	head := must(storage.Update(w.t.Context(), w.storage, name, func(n lease.Number, head lease.Head) (lease.Head, error) {
		if !head.Exists() {
			return lease.Head{Tenant: lease.NewTenantID(), Born: n}, nil
		}
		head.TXID, head.Deleted = head.TXID+1, deletes
		return head, nil
	}))
	state := State{Name: name, ID: head.Tenant, Born: head.Born, TXID: head.TXID, Deleted: head.Deleted}
	w.workers[worker].Ledger.Note(state)
	return key(entry{State: state}.notice(0))
}

func key(n api.Notice) string {
	if n.TXID == nil {
		return n.ID
	}
	return fmt.Sprint(n.ID, " ", *n.TXID)
}

type consumer struct {
	part, cursor string
	got          map[string]int
}

func (w *world) poll(worker int, c *consumer) (count int, _ error) {
	cursor := must(ParseCursor(c.cursor, c.part))
	_, err := w.workers[worker].Poll(w.t.Context(), cursor, func(n api.Notice) error {
		c.got[key(n)]++
		count++
		return nil
	})
	c.cursor = cursor.String()
	return count, err
}

func TestEveryTenantsLastStateReachesOneConsumer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, w, last := rand.New(rand.NewPCG(seed, 0)), newWorld(t), map[string]string{}
			change := func(names int) {
				name := fmt.Sprint("t", random.IntN(names))
				last[name] = w.change(random.IntN(3), name, random.IntN(4) == 0)
			}
			pass := func() error { return w.workers[random.IntN(3)].Census.passOver(t.Context()) }
			sound, rivals := w.around, 0
			w.around = func(run func() error) error {
				time.Sleep(60 * time.Millisecond) // so that a poll ends between two chunks
				switch n := random.IntN(60); {
				case n == 0:
					return errFault
				case n == 1:
					return errors.Join(run(), errFault)
				case n == 2 && rivals < 5:
					rivals++
					change(50)
					_ = newCensus(w.workers[0].Config).passOver(t.Context())
				}
				return run()
			}
			consumers := []*consumer{{part: "1/2", got: map[string]int{}}, {part: "2/2", got: map[string]int{}}}
			for range 150 {
				switch n, worker := random.IntN(100), random.IntN(3); {
				case n < 40:
					change(50)
				case n < 43 && seed%8 == 0:
					for range maxChunk * 2 / 3 {
						change(20000)
					}
				case n < 70:
					must(w.poll(worker, consumers[n%8/7]))
				case n < 82:
					_ = pass()
				case n < 92:
					w.restart(worker, time.Duration(random.IntN(48)-24)*time.Hour)
				default:
					w.silent[worker] = !w.silent[worker]
				}
			}

			w.around, w.silent = sound, [3]bool{}
			time.Sleep(shunFor)
			must(0, pass())
			for i := range 8 {
				if count := must(w.poll(0, consumers[i%2])); i >= 6 && count > 0 {
					t.Errorf("seed %d: %d notices keep coming", seed, count)
				}
			}
			for name, state := range last {
				if (consumers[0].got[state] > 0) == (consumers[1].got[state] > 0) {
					t.Fatalf("seed %d: the last state of %s came %d and %d times", seed, name, consumers[0].got[state], consumers[1].got[state])
				}
			}
		})
	}
}

func TestLedgersAloneMissNothingWhileNoWorkerRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random, w := rand.New(rand.NewPCG(1, 0)), newWorld(t)
		w.restart(1, time.Hour)
		w.restart(2, -time.Hour)
		c, other := &consumer{got: map[string]int{}}, &consumer{got: map[string]int{}}
		must(w.poll(2, c))
		var states []string
		for i := range 300 {
			for range 1 + i/299*4*pageEntries {
				states = append(states, w.change(len(states)%3, fmt.Sprint("t", len(states)), false))
			}
			w.silent[random.IntN(3)] = random.IntN(3) == 0
			must(w.poll(random.IntN(3), []*consumer{c, other}[random.IntN(2)]))
		}
		w.silent = [3]bool{}
		for range 2 {
			must(w.poll(0, c))
		}
		if len(c.got) != len(states) {
			t.Errorf("got %d of %d notices", len(c.got), len(states))
		}
	})
}

func TestTheCensusOutlivesItsChunksButNotItsCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, c, ctx := newWorld(t), &consumer{got: map[string]int{}}, t.Context()
		var state string
		for range 3 {
			state = w.change(0, "acme", false)
			must(0, w.workers[0].Census.passOver(ctx))
		}
		files := must(w.storage.ListFiles(ctx, storage.ChangesName))
		must(0, w.storage.DeleteFiles(ctx, storage.ChangesName, 3, []string{files[0].Name}))
		must(w.poll(0, c))
		must(0, w.workers[0].Census.passOver(ctx))
		if must(w.poll(0, c)); len(files) != 1 || c.got[state] != 1 {
			t.Errorf("there were %d files, and the notices are %v", len(files), c.got)
		}
		if _, err := newWorld(t).poll(0, c); api.CodeOf(err) != api.StartAfresh {
			t.Errorf("in another cluster: %v", err)
		}
	})
}

func TestACursorServesOnlyPartsOfItsOwn(t *testing.T) {
	t.Parallel()
	cursor := must(ParseCursor("", "2/4")).String()
	for part, allowed := range map[string]bool{"2/4": true, "2/8": true, "6/8": true, "1/4": false, "2/6": false, "2/2": false, "": false} {
		if _, err := ParseCursor(cursor, part); (err == nil) != allowed {
			t.Errorf("%q: %v", part, err)
		}
	}
}

func FuzzParsers(f *testing.F) {
	f.Add((&Cursor{part: part{0, 1}, lags: map[uint32]stamp{1: 2}}).String(), "1/2")
	f.Add(string((&page{entries: make([]entry, 1)}).encode()), "")
	f.Fuzz(func(_ *testing.T, text, part string) {
		if c, err := ParseCursor(text, part); err == nil {
			c.part.has("acme")
		}
		_, _ = decodePage([]byte(text))
		_, _ = decodeQuestion([]byte(text))
		_, _ = readRegister(lease.Head{Content: lease.Content{Settings: []byte(text)}})
	})
}

func TestTheCensusEndsItsRestWhenALedgerIsLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*world){"restarts": func(w *world) { w.workers[1].Ledger = NewLedger(1) }, "dies": func(w *world) { w.silent[1] = true }} {
		synctest.Test(t, func(t *testing.T) {
			w, c := newWorld(t), &consumer{got: map[string]int{}}
			var calls atomic.Int32
			w.around = func(run func() error) error {
				calls.Add(1)
				time.Sleep(2 * time.Second) // so that it rests for ten minutes
				return run()
			}
			var turn sync.Mutex
			census := w.workers[0].Census
			census.Ask = func(ctx context.Context, worker string, question []byte) ([]byte, error) {
				turn.Lock()
				defer turn.Unlock()
				return w.workers[0].Ask(ctx, worker, question)
			}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { census.Run(ctx) })
			defer running.Wait()
			defer stop()
			must(w.poll(0, c))
			time.Sleep(time.Minute)
			must(w.poll(0, c))
			before := calls.Load()
			if time.Sleep(time.Minute); calls.Load() != before {
				t.Error("the census doesn't rest")
			}

			state := w.change(1, "acme", false)
			turn.Lock()
			lose(w)
			turn.Unlock()
			time.Sleep(30 * time.Second)
			if must(w.poll(0, c)); c.got[state] == 0 {
				t.Errorf("30 s after a worker %s, its news hasn't come", name)
			}
		})
	}
}

func TestTheCensusReadsNoHeadThatItKnowsByItsTag(t *testing.T) {
	t.Parallel()
	w, reads := newWorld(t), 0
	w.change(0, "acme", false)
	for _, f := range w.workers {
		f.Census.Restored = func(lease.Head) lease.TXID { reads++; return 0 }
		must(0, f.Census.passOver(t.Context()))
	}
	if reads != 1 {
		t.Errorf("three passes read the head %d times", reads)
	}
}

func TestMoreWorkersMayLagThanACursorCanName(t *testing.T) {
	t.Parallel()
	ledgers, c, got := map[string]*Ledger{}, must(ParseCursor("", "")), map[State]bool{}
	for i := range maxLags + 4 {
		l := NewLedger(2 * pageEntries)
		l.raise(stamp(1 + 100*i))
		for n := range pageEntries + 1 {
			l.Note(State{Name: strconv.Itoa(n), TXID: lease.TXID(i)})
		}
		ledgers[strconv.Itoa(i)] = l
	}
	for range 3 {
		pages := map[string]*page{}
		for worker, l := range ledgers {
			pages[worker] = l.read(question{c.part, c.sinceAt(worker), 1e9})
			for _, e := range pages[worker].entries {
				got[e.State] = true
			}
		}
		if c.advance(1e9, pages); len(c.lags) > maxLags {
			t.Errorf("the cursor names %d workers", len(c.lags))
		}
	}
	if want := len(ledgers) * (pageEntries + 1); len(got) != want {
		t.Errorf("got %d of %d notices", len(got), want)
	}
}
