package maroon

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// A trouble is what a worker's calls meet on their way to storage.
type trouble func(ctx context.Context, name string) error

func silence(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

type worker struct {
	*Watch
	trouble  atomic.Pointer[trouble]
	verdicts chan bool
}

// pair starts two workers, each the other's witness.
func pair(t *testing.T) (a, b *worker) {
	network, shared := peertest.New(t), memory.New()
	start := func(name, other string) *worker {
		w := &worker{verdicts: make(chan bool, 10)}
		w.Watch = New(Config{
			Storage: storage.Intercept(shared, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
				if trouble := w.trouble.Load(); trouble != nil {
					if err := (*trouble)(ctx, call.Name); err != nil {
						return err
					}
				}
				return run(ctx)
			}),
			Peers: network.Start(name), Witnesses: func() []string { return []string{other} }, Logger: slog.New(slog.DiscardHandler),
		})
		go w.Run(t.Context(), func() { w.verdicts <- w.Marooned() })
		return w
	}
	return start("a", "b"), start("b", "a")
}

func TestAWorkerIsMaroonedWhileOnlyItLacksStorage(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]trouble{
		"silence": silence,
		"refusal": func(context.Context, string) error { return errors.New("the access key has expired") },
		"one group": func(ctx context.Context, name string) error {
			if name != "acme" {
				return nil
			}
			return silence(ctx, name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t)
			a.trouble.Store(&trouble)
			if err := a.Storage().PutFile(t.Context(), "acme", 1, "file", nil); err == nil { // only the verdict ends a silence
				t.Fatal("the upload succeeded")
			}
			if !<-a.verdicts || b.Marooned() {
				t.Fatalf("a is marooned: %v; b: %v", a.Marooned(), b.Marooned())
			}
			if _, err := a.Storage().Read(t.Context(), "acme"); !errors.Is(err, ErrMarooned) {
				t.Errorf("a read gave %v", err)
			}

			a.trouble.Store(nil)
			if <-a.verdicts {
				t.Fatal("it is still marooned")
			}
			if _, err := a.Storage().Read(t.Context(), "acme"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNobodyIsMaroonedByTroubleThatAllShare(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]trouble{
		"silence": silence,
		"slowness": func(ctx context.Context, _ string) error {
			ctxtime.Sleep(ctx, 4*round)
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t)
			a.trouble.Store(&trouble)
			b.trouble.Store(&trouble)
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			for ctx.Err() == nil {
				_, _ = a.Storage().Read(ctx, "acme")
			}
			if len(a.verdicts) > 0 {
				t.Error("it was marooned")
			}
		})
	}
}
