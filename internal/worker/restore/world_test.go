package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/provision"
)

var errFault = errors.New("a fault")

// A world is storage, a place and some workers, on a simulated clock. Every call may be slow, or fail before or after its effect.
type world struct {
	*testing.T
	heads  *shaky
	cache  *pages.Cache
	backup []Found // in order
	rivals bool    // two workers may copy one share at once

	mu      sync.Mutex
	dice    *rand.Rand
	record  *cluster.Record
	workers [3]*worker
	running sync.WaitGroup
}

func (w *world) roll(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dice.IntN(n)
}

// travel is one way of a call. A few take as long as a paused process would.
func (w *world) travel(ctx context.Context) error {
	delay := time.Duration(w.roll(20_000)) * time.Microsecond
	if w.roll(25) == 0 {
		delay *= 200
	}
	if !ctxtime.Sleep(ctx, delay) || w.roll(60) == 0 {
		return cmp.Or(ctx.Err(), errFault)
	}
	return nil
}

// shaky is storage in which a publish that fails may reach one store. A read or a claim may then find it, or miss it (S3).
type shaky struct {
	storage.Storage
	w    *world
	lone sync.Map
}

func (s *shaky) maybe(name string, head lease.Head) lease.Head {
	if lone, ok := s.lone.Load(name); ok && lone.(lease.Head).Compare(head.Version) > 0 && s.w.roll(2) == 0 {
		return lone.(lease.Head)
	}
	return head
}

func (s *shaky) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := s.Storage.Read(ctx, name, opts...)
	state.Head = s.maybe(name, state.Head)
	return state, err
}

func (s *shaky) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	head, err := s.Storage.Claim(ctx, name, n)
	if err != nil {
		return head, err
	}
	return s.maybe(name, head), nil
}

func (s *shaky) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if s.w.roll(8) == 0 {
		s.lone.Store(name, head)
		return errFault
	}
	return s.Storage.Publish(ctx, name, head, opts...)
}

func newWorld(t *testing.T, seed uint64, tenants int, cache *pages.Cache) *world {
	w := &world{T: t, dice: rand.New(rand.NewPCG(seed, 0)), record: &cluster.Record{}, cache: cache, rivals: seed%5 > 1}
	w.heads = &shaky{Storage: memory.New(), w: w}
	for i := range tenants + 1 {
		f := Found{Name: fmt.Sprintf("t%03d", 2*i), Data: placed{w}}
		if i == 0 {
			f.Name = storage.TemplatePrefix + "ledger"
		}
		f.Head = lease.Head{Version: lease.Version{Lease: 5}, Tenant: lease.TenantID{1, byte(i)}, Born: 1, Content: lease.Content{TXID: 10, Manifest: []byte("some")}}
		f.Log = make([][]byte, w.roll(2))
		for n := range w.roll(4) {
			f.Files = append(f.Files, storage.File{Name: fmt.Sprint(n+1, "-1"), Size: 3})
		}
		w.backup = append(w.backup, f)
	}
	return w
}

func (w *world) Find(ctx context.Context, name string) (Found, bool, error) {
	i := slices.IndexFunc(w.backup, func(f Found) bool { return f.Name == name })
	if err := w.travel(ctx); err != nil || i < 0 {
		return Found{}, false, err
	}
	return w.backup[i], true, nil
}

func (w *world) After(ctx context.Context, templates bool, name string) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		if err := w.travel(ctx); err != nil {
			yield(Found{}, err)
			return
		}
		for _, f := range w.backup {
			if f.Name > name && storage.IsTemplate(f.Name) == templates && !yield(f, nil) {
				return
			}
		}
	}
}

func (*world) Key(context.Context, string) (lease.Head, bool, error) { return lease.Head{}, false, nil }

func (*world) KeyNames(context.Context, string) iter.Seq2[string, error] {
	return func(func(string, error) bool) {}
}

func (w *world) Splits() (names []string) {
	for i := 3; i < len(w.backup); i += 3 {
		names = append(names, w.backup[i].Name)
	}
	return names
}

// placed files hold their own names.
type placed struct{ w *world }

func (p placed) ReadFile(ctx context.Context, file string) ([]byte, error) {
	return []byte(file), p.w.travel(ctx)
}

func (p placed) ReadAt(ctx context.Context, file string, offset int64, dst []byte) error {
	copy(dst, file[offset:])
	return p.w.travel(ctx)
}

// A worker hears of the record's changes late.
type worker struct {
	*Restorer
	w           *world
	provisioner *provision.Provisioner
	known       atomic.Pointer[cluster.Record]
	life        context.Context
	kill        context.CancelFunc
	news        chan struct{}
}

// start puts a new process in the place of the one with that number.
func (w *world) start(ctx context.Context, number int) {
	k := &worker{w: w, news: make(chan struct{}, 1)}
	k.life, k.kill = context.WithCancel(ctx)
	k.known.Store(&cluster.Record{}) // from its cache
	k.Restorer = New(Config{
		Storage: storage.Intercept(w.heads, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			return k.call(ctx, func() error { return run(ctx) })
		}),
		Records: k, Logger: slog.New(slog.DiscardHandler),
		Open: func(ctx context.Context, _ cluster.Source) (Backup, error) { return w, w.travel(ctx) },
		Revive: func(ctx context.Context, f Found, claim func() (lease.Number, error)) (_ lease.Content, err error) {
			if f.Last() > f.Head.TXID {
				_, err = claim()
			}
			f.Head.TXID = f.Last()
			return f.Head.Content, cmp.Or(err, w.travel(ctx))
		},
		Settled: func(ctx context.Context, name string) (lease.Head, error) { return k.provisioner.Settled(ctx, name) },
		Mine:    func(work string) bool { return int(xxh3.HashString(work)%3) == number || w.rivals && w.roll(4) == 0 },
	})
	k.provisioner = provision.New(k.Restorer, w.cache, "", nil)
	w.mu.Lock()
	if old := w.workers[number]; old != nil {
		old.kill()
	}
	w.workers[number] = k
	w.mu.Unlock()
	w.running.Go(func() { k.Run(k.life, k.news) })
	w.running.Go(func() {
		for ctxtime.Sleep(k.life, time.Duration(w.roll(5000))*time.Millisecond) {
			_, _ = k.Refresh(k.life) // the next may succeed
		}
	})
}

func (w *world) anyWorker() *worker {
	number := w.roll(len(w.workers))
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.workers[number]
}

func (k *worker) call(ctx context.Context, run func() error) error {
	if err := cmp.Or(k.w.travel(ctx), k.life.Err()); err != nil {
		return err
	}
	return cmp.Or(run(), k.w.travel(ctx))
}

func (k *worker) Current() *cluster.Record { return k.known.Load() }

func (k *worker) Refresh(ctx context.Context) (*cluster.Record, error) {
	return k.Update(ctx, func(*cluster.Record) error { return nil })
}

func (k *worker) MarkUsed(ctx context.Context) (*cluster.Record, error) {
	return k.Update(ctx, func(r *cluster.Record) error { r.Used = true; return nil })
}

func (k *worker) Update(ctx context.Context, change func(*cluster.Record) error) (*cluster.Record, error) {
	err := k.call(ctx, func() error {
		k.w.mu.Lock()
		defer k.w.mu.Unlock()
		next := *k.w.record
		if err := change(&next); err != nil {
			return err
		}
		k.w.record = &next
		k.known.Store(&next)
		select {
		case k.news <- struct{}{}:
		default:
		}
		return nil
	})
	return k.Current(), err
}
