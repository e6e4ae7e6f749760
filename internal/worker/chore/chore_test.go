package chore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/internal/base/pace"
	"paddock/internal/base/peer/peertest"
)

// fleet returns the chore as the first of three workers has it. Only those that are named run.
func fleet(t *testing.T, cfg Config, do func(ctx context.Context, worker, piece string) error, running ...string) (first *Chore) {
	network := peertest.New(t)
	for i, worker := range running {
		cfg.Do = func(ctx context.Context, piece []byte) ([]byte, error) {
			return []byte(worker), do(ctx, worker, string(piece))
		}
		if ch := NewCrew(t.Context(), network.Start(worker), func() []string { return []string{"a", "b", "c"} }).Define(cfg); i == 0 {
			first = ch
		}
	}
	return first
}

// run returns how often each result or error came.
func run(t *testing.T, ch *Chore, pieces int) (results map[string]int, failures []error) {
	results = map[string]int{}
	var mu sync.Mutex
	var all sync.WaitGroup
	all.Add(pieces)
	for i := range pieces {
		if err := ch.Go(t.Context(), fmt.Append(nil, i), func(result []byte, err error) {
			defer all.Done()
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				results[string(result)]++
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
	all.Wait()
	return results, failures
}

func TestEveryWorkerDoesItsPartWithinTheLimits(t *testing.T) {
	var running, most atomic.Int32
	full, once := make(chan struct{}), sync.Once{}
	ch := fleet(t, Config{Each: pace.Fixed(4), AtOnce: 9}, func(context.Context, string, string) error {
		defer running.Add(-1)
		if n := running.Add(1); n == 9 {
			once.Do(func() { close(full) })
		} else if n > 9 {
			most.Store(n)
		}
		<-full // which takes three pieces on each
		return nil
	}, "a", "b", "c")
	results, failures := run(t, ch, 300)
	if len(failures) > 0 || len(results) != 3 || most.Load() != 0 {
		t.Errorf("the pieces went to %v, with %d at once: %v", results, most.Load(), failures)
	}
}

func TestAWorkerThatHangsHoldsUpOnlyItsOwnPieces(t *testing.T) {
	var others atomic.Int32
	free := make(chan struct{})
	ch := fleet(t, Config{Each: pace.Fixed(2), AtOnce: 100}, func(_ context.Context, worker, _ string) error {
		if worker == "b" {
			<-free
		} else if others.Add(1) == 97 {
			close(free)
		}
		return nil
	}, "a", "b", "c")
	if results, failures := run(t, ch, 100); len(failures) > 0 || results["b"] > 3 {
		t.Errorf("the pieces went to %v: %v", results, failures)
	}
}

func TestAPiecesErrorIsToldFromAWorkersAbsence(t *testing.T) {
	ch := fleet(t, Config{Each: pace.Fixed(2), AtOnce: 100}, func(context.Context, string, string) error {
		return errors.New("it is damaged")
	}, "a", "b")
	_, failures := run(t, ch, 100)
	for _, err := range failures {
		if errors.Is(err, ErrCutOff) == strings.Contains(err.Error(), "it is damaged") {
			t.Error(err)
		}
	}
	if _, rests := ch.resting["c"]; len(failures) != 100 || !rests || len(ch.resting) != 1 {
		t.Errorf("%d pieces failed, and %v rest", len(failures), ch.resting)
	}
}

func TestAPieceStopsWithWhoeverHandedItOut(t *testing.T) {
	var began, ended sync.WaitGroup
	began.Add(3)
	ended.Add(6)
	ch := fleet(t, Config{Each: pace.Fixed(1), AtOnce: 3}, func(ctx context.Context, _, _ string) error {
		defer ended.Done()
		began.Done()
		<-ctx.Done()
		return ctx.Err()
	}, "a", "b", "c")
	ctx, cancel := context.WithCancel(t.Context())
	for range 3 {
		if err := ch.Go(ctx, nil, func([]byte, error) { ended.Done() }); err != nil {
			t.Fatal(err)
		}
	}
	began.Wait()
	cancel()
	ended.Wait()
	if err := ch.Go(ctx, nil, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("a further piece got %v", err)
	}
}
