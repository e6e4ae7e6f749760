package isolation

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

	slowUploads atomic.Bool
	deadUploads atomic.Bool // not even a few packets pass
	trialBytes  atomic.Int64
}

func (w *worker) TryUpload(ctx context.Context, name string, data []byte) error {
	w.trialBytes.Add(int64(len(data)))
	if w.slowUploads.Load() && (len(data) > 4<<10 || w.deadUploads.Load()) {
		return silence(ctx, name)
	}
	return nil
}

func lacks(lacked string) *trouble {
	return new(trouble(func(ctx context.Context, name string) error {
		if name != lacked {
			return nil
		}
		return silence(ctx, name)
	}))
}

// pair starts two workers, each the other's witness.
func pair(t *testing.T) (a, b *worker) {
	network, shared := peertest.New(t), memory.New()
	start := func(name, other string) *worker {
		w := &worker{verdicts: make(chan bool, 10)}
		w.Watch = New(Config{
			Storage: storage.Intercept(shared, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
				if call.Kind == "put_file" && w.slowUploads.Load() {
					return silence(ctx, call.Name)
				}
				if trouble := w.trouble.Load(); trouble != nil {
					if err := (*trouble)(ctx, call.Name); err != nil {
						return err
					}
				}
				return run(ctx)
			}),
			Uploader: w, Peers: network.Start(name), Witnesses: func() []string { return []string{other} }, Logger: slog.New(slog.DiscardHandler),
		})
		go w.Run(t.Context(), func() { w.verdicts <- w.Isolated() })
		return w
	}
	return start("a", "b"), start("b", "a")
}

func TestAWorkerIsIsolatedWhileOnlyItLacksStorage(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]trouble{
		"silence":   silence,
		"refusal":   func(context.Context, string) error { return errors.New("the access key has expired") },
		"one group": *lacks("acme"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t)
			a.trouble.Store(&trouble)
			if err := a.Storage().PutFile(t.Context(), "acme", 1, "file", nil); err == nil { // only the verdict ends a silence
				t.Fatal("the upload succeeded")
			}
			if !<-a.verdicts || b.Isolated() {
				t.Fatalf("a is isolated: %v; b: %v", a.Isolated(), b.Isolated())
			}
			if _, err := a.Storage().Read(t.Context(), "acme"); !errors.Is(err, ErrIsolated) {
				t.Errorf("a read gave %v", err)
			}

			a.trouble.Store(nil)
			if <-a.verdicts {
				t.Fatal("it is still isolated")
			}
			if _, err := a.Storage().Read(t.Context(), "acme"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNobodyIsIsolatedByTroubleThatAllShare(t *testing.T) {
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
				t.Error("it was isolated")
			}
		})
	}
}

// onSlowAndDeadLinks runs a test where slow uploads let a few packets pass, and again where they let none.
func onSlowAndDeadLinks(t *testing.T, test func(t *testing.T, a, b *worker)) {
	for name, dead := range map[string]bool{"slow": false, "dead": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t)
			a.deadUploads.Store(dead)
			b.deadUploads.Store(dead)
			test(t, a, b)
		})
	}
}

func TestAWorkerIsIsolatedWhileOnlyItsUploadsAreSlow(t *testing.T) {
	t.Parallel()
	onSlowAndDeadLinks(t, func(t *testing.T, a, _ *worker) {
		a.slowUploads.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := a.Storage().PutFile(ctx, "acme", 1, "file", nil); !errors.Is(err, ErrIsolated) || !<-a.verdicts {
			t.Fatalf("the upload gave %v", err)
		}
		a.slowUploads.Store(false)
		if <-a.verdicts {
			t.Fatal("it is still isolated")
		}
	})
}

func TestALargeUploadGetsTheTimeThatItNeeds(t *testing.T) {
	t.Parallel()
	a, _ := pair(t)
	a.slowUploads.Store(true) // as trials are, behind it
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err := a.Storage().PutFile(ctx, "acme", 1, "file", make([]byte, 16<<20)); errors.Is(err, ErrIsolated) {
		t.Fatal(err)
	}
	if !<-a.verdicts {
		t.Fatal("it isn't isolated, though its trials are slow with the link to themselves")
	}
}

func TestALargeUploadGetsNoTimeOnALinkThatPassesNone(t *testing.T) {
	t.Parallel()
	a, _ := pair(t)
	a.slowUploads.Store(true)
	a.deadUploads.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // its size alone would give it 48
	defer cancel()
	if err := a.Storage().PutFile(ctx, "acme", 1, "file", make([]byte, 16<<20)); !errors.Is(err, ErrIsolated) {
		t.Fatal(err)
	}
}

func TestUploadsThatAreSlowForAllIsolateNobodyAndAddLittle(t *testing.T) {
	t.Parallel()
	onSlowAndDeadLinks(t, func(t *testing.T, a, b *worker) {
		a.slowUploads.Store(true)
		b.slowUploads.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		err := a.Storage().PutFile(ctx, "acme", 1, "file", nil)
		little := int64(16 << 10)
		if a.deadUploads.Load() {
			little = 128 << 10 // its own small trials fail, so it goes on with them
		}
		if tried := a.trialBytes.Load() + b.trialBytes.Load(); errors.Is(err, ErrIsolated) || tried > little {
			t.Errorf("the upload gave %v, after trials of %d bytes", err, tried)
		}
	})
}

func TestWorkersThatEachLackAGroupGoOnServingTheOthers(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	a.trouble.Store(lacks("acme"))
	b.trouble.Store(lacks("bolt"))
	go func() { _, _ = a.Storage().Read(t.Context(), "acme") }()
	if !<-a.verdicts {
		t.Fatal("it isn't isolated, though the other seems whole")
	}
	go func() { _, _ = b.Storage().Read(t.Context(), "bolt") }()
	select {
	case <-a.verdicts:
	case <-time.After(time.Minute):
		t.Fatal("it stays isolated for a worker that is no better off")
	}
	if _, err := a.Storage().Read(t.Context(), "bolt"); err != nil {
		t.Error(err)
	}
}

func TestAFailedUploadIsLookedIntoThoughAQuestionAboutReadsWaits(t *testing.T) {
	t.Parallel()
	a, _ := pair(t)
	a.slowUploads.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), round/2)
	defer cancel()
	for ctx.Err() == nil { // one is taken up at once, and the next waits
		a.suspect(storage.Call{Name: "acme"})
		time.Sleep(time.Millisecond)
	}
	if err := a.Storage().PutFile(ctx, "acme", 1, "file", make([]byte, 16<<20)); err == nil {
		t.Fatal("the upload succeeded")
	}
	select {
	case <-a.verdicts:
	case <-time.After(30 * time.Second):
		t.Fatal("it isn't isolated")
	}
}
