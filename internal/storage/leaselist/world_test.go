package leaselist

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A world is a bucket in a bubble of fake time. After every write, it checks that each open head is on its writer's list.
type world struct {
	*testing.T
	began time.Time
	tasks sync.WaitGroup
	era   atomic.Int32

	running  sync.Map
	mistaken atomic.Bool // no worker is taken for running

	mu        sync.Mutex
	rng       *rand.Rand
	faults    int // one call in so many fails, unless it is 0
	unchecked bool
	objects   map[string][]byte
	heads     map[string]lease.Head
	changed   map[string]time.Time
	unread    map[string]bool
	writes    int // of lists
	reads     int // of heads
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		T: t, began: time.Now(), rng: rand.New(rand.NewPCG(seed, 0)),
		objects: map[string][]byte{}, heads: map[string]lease.Head{}, changed: map[string]time.Time{}, unread: map[string]bool{},
	}
	t.Cleanup(func() {
		w.tasks.Wait()
		time.Sleep(time.Hour) // for the calls that are late
	})
	return w
}

func (w *world) with(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) intn(n int) (drawn int) {
	w.with(func() { drawn = w.rng.IntN(n) })
	return drawn
}

func (w *world) listed(worker string) []string {
	var s summary
	if w.objects[summaryFolder+worker] == nil || decode(w.objects[summaryFolder+worker], &s) != nil {
		return nil
	}
	for i := range lanes {
		if l := new(lane); decode(w.objects[laneKey(worker, i)], l) == nil && l.tag != s.covers[i] {
			s.names = append(s.names, l.names...)
		}
	}
	return s.names
}

func (w *world) check() {
	lists := map[string][]string{}
	for name, head := range w.heads {
		if head.Cold() || w.unchecked {
			continue
		}
		writer := head.Members[0].Node
		if lists[writer] == nil {
			lists[writer] = w.listed(writer)
		}
		if !slices.Contains(lists[writer], name) {
			w.Errorf("after %v, %s is open on %s, whose list lacks it", time.Since(w.began), name, writer)
			w.unchecked = true
		}
	}
}

var errFault = errors.New("injected")

// A process is one start of a worker.
type process struct {
	*world
	*Lists
	stop func()
	dead atomic.Bool

	holding sync.Mutex
	held    []string
}

// call takes a while, and applies in the middle. One that fails may apply anyway, even minutes later.
func (p *process) call(ctx context.Context, apply func()) error {
	w := p.world
	var there, back time.Duration
	var fails, applies bool
	w.with(func() {
		there, back = time.Duration(1+w.rng.IntN(60))*time.Millisecond, time.Duration(1+w.rng.IntN(60))*time.Millisecond
		if fails, applies = w.faults > 0 && w.rng.IntN(w.faults) == 0, w.rng.IntN(2) == 0; p.Worker == "reader" {
			fails, there = false, there*time.Duration(1+w.rng.IntN(30))
		} else if fails && w.rng.IntN(2) == 0 {
			there = time.Duration(w.rng.Int64N(int64(15 * time.Minute)))
		} else if w.faults > 0 && w.rng.IntN(w.faults) == 0 {
			there *= 50
		}
	})
	if p.dead.Load() || ctx.Err() != nil {
		return errFault
	}
	arrived := make(chan struct{})
	go func() {
		defer close(arrived)
		if time.Sleep(there); !fails || applies {
			w.with(apply)
		}
	}()
	if fails {
		time.Sleep(back)
		return errFault
	}
	<-arrived
	time.Sleep(back)
	return nil
}

type bucket struct{ *process }

func (b bucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	var data []byte
	if err := b.call(ctx, func() { data = b.objects[key] }); err != nil {
		return nil, "", err
	}
	return data, string(data), nil
}

func (b bucket) Swap(ctx context.Context, key, etag string, data []byte) (string, error) {
	var swapped bool
	if err := b.call(ctx, func() {
		if swapped = string(b.objects[key]) == etag; swapped {
			b.objects[key] = data
			b.writes++
			b.check()
		}
	}); err != nil {
		return "", err
	}
	if !swapped || b.intn(20) == 0 { // as when it meets its own earlier attempt
		return "", ErrConflict
	}
	return string(data), nil
}

func (b bucket) Put(ctx context.Context, key string, data []byte) error {
	return b.call(ctx, func() { b.objects[key] = data; b.writes++ })
}

func (b bucket) Keys(ctx context.Context, folder string) ([]string, error) {
	var keys []string
	if err := b.call(ctx, func() {
		for key := range b.objects {
			if rest, ok := strings.CutPrefix(key, folder); ok {
				keys = append(keys, rest)
			}
		}
	}); err != nil {
		return nil, err
	}
	return keys, nil
}

func (b bucket) Names(ctx context.Context, after string) ([]string, string, error) {
	var names []string
	if err := b.call(ctx, func() {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(b.heads)), func(name string) bool { return name <= after })
	}); err != nil {
		return nil, "", err
	}
	if len(names) > 10 {
		return names[:10], names[9], nil
	}
	return names, "", nil
}

func (b bucket) Head(ctx context.Context, name string) (storage.Entry, error) {
	var e storage.Entry
	if err := b.call(ctx, func() {
		if e, b.reads = (storage.Entry{Name: name, Head: b.heads[name]}), b.reads+1; b.unread[name] {
			e = storage.Entry{Name: name, Unreadable: true}
		}
	}); err != nil {
		return storage.Entry{}, err
	}
	return e, nil
}

// start runs a worker's lists. The first worker looks after all.
func (w *world) start(worker string) *process {
	p := &process{world: w}
	p.Lists = New(bucket{p}, Config{
		Worker: worker, Uptime: func() time.Duration { return time.Hour + time.Since(w.began) }, Logger: slog.New(slog.DiscardHandler),
		Era: func() string { return fmt.Sprint(w.era.Load()) },
	})
	ctx, cancel := context.WithCancel(w.Context())
	ended := make(chan struct{})
	w.running.Store(worker, nil)
	p.stop = func() { cancel(); <-ended; w.running.Delete(worker) }
	w.tasks.Go(func() {
		defer close(ended)
		p.Run(ctx, Duties{
			Serves: func() bool { return true }, Elected: func() bool { return worker == "w0" },
			Running: func(worker string) bool { _, runs := w.running.Load(worker); return runs && !w.mistaken.Load() },
			Held: func() []string {
				p.holding.Lock()
				defer p.holding.Unlock()
				return slices.Clone(p.held)
			},
		})
	})
	return p
}

func (p *process) hold(names ...string) {
	p.holding.Lock()
	defer p.holding.Unlock()
	p.held = names
}

func (p *process) kill() {
	p.dead.Store(true)
	p.stop()
}

// publish replaces a head unless that changes meanwhile, as storage does.
func (p *process) publish(name string, open bool) error {
	w := p.world
	var old lease.Head
	w.with(func() { old = w.heads[name] })
	head := lease.Head{Version: lease.Version{Lease: old.Lease + 1}}
	if open {
		head.Members = []lease.Member{{Node: p.Worker}}
	}
	done, err := p.Admit(w.Context(), name, head)
	if err != nil {
		return err
	}
	var applied bool
	switch err = p.call(w.Context(), func() {
		if applied = w.heads[name].Version == old.Version; applied {
			w.heads[name], w.changed[name] = head, time.Now()
			w.check()
		}
	}); {
	case err != nil:
		done(Unknown)
	case applied:
		done(Applied)
	default:
		done(Over)
	}
	return err
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) sleep(d time.Duration) bool { return ctxtime.Sleep(w.Context(), d) }

// count returns the writes of lists and the reads of heads that happen during do.
func (w *world) count(do func()) (writes, reads int) {
	w.with(func() { writes, reads = w.writes, w.reads })
	do()
	w.with(func() { writes, reads = w.writes-writes, w.reads-reads })
	return writes, reads
}
