package engine_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine"
)

type slowToBegin struct{ engine.Log }

func (slowToBegin) Begin() { time.Sleep(100 * time.Millisecond) }

func TestDrainWaitsForATransactionInItsFirstRequest(t *testing.T) {
	for _, begin := range []string{`BEGIN TRANSACTION READONLY`, `BEGIN CONCURRENT`, `BEGIN`} {
		onFakeTime(t, func(t *testing.T, tn *tenant) {
			s, start := tn.stream(), time.Now()
			drained := make(chan time.Duration, 1)
			time.AfterFunc(time.Millisecond, func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				tn.Drain(ctx)
				drained <- time.Since(start)
			})
			req := tn.request("", s.body(execute(begin), execute(count)))
			req.Log = slowToBegin{req.Log}
			answer, _, err := tn.Serve(t.Context(), req, nil)
			must(t, err)
			_, err = s.take(answer)
			must(t, err)
			time.Sleep(400 * time.Millisecond)
			s.want(`COMMIT`, "")
			equal(t, (<-drained).Round(100*time.Millisecond), 500*time.Millisecond)
		})
	}
}

func TestAResendThatIsQueuedWithItsFirstSendGetsItsAnswer(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		ahead, start := tn.stream().script(`BEGIN;`+increment), time.Now()
		first, again := tn.stream(), tn.stream()
		var sends sync.WaitGroup
		for _, s := range []*stream{first, again} {
			s.key = "k"
			sends.Go(func() { s.send(execute(`BEGIN`), execute(increment)) })
			synctest.Wait()
		}
		ahead.want(`COMMIT`, "")
		sends.Wait()
		equal(t, time.Since(start), 0)
		again.script(`COMMIT`).want(count, "2")
	})
}

func TestARequestsWaitsForRowIDsShareItsDeadline(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), bank)
	var all sync.WaitGroup
	all.Go(func() {
		s := tn.concurrent()
		s.run(`INSERT INTO lines(entry) SELECT value FROM generate_series(1, 1000000000000) WHERE value % 1000000000000 = 1`)
		s.send(closeStream)
	})
	defer all.Wait()
	defer tn.Activity(api.Cancel{All: true})
	for running := false; !running; time.Sleep(10 * time.Millisecond) {
		list := tn.Activity(api.Cancel{}).Running
		running = len(list) > 0 && strings.Contains(list[0].SQL, "INSERT")
	}
	// With a wait of its own for each, these would outlast the other statement's time, and the last would succeed.
	s := tn.stream()
	s.patience = 200 * time.Millisecond
	if results, err := s.try(slices.Repeat([]object{execute(`INSERT INTO lines(entry) VALUES (1)`)}, 10)...); !errors.Is(err, engine.ErrOverloaded) {
		t.Errorf("got %v and %v", results, err)
	}
}

func TestDrainHoldsBackTheTransactionsThatAreQueued(t *testing.T) {
	for _, begin := range []string{`BEGIN IMMEDIATE`, `BEGIN`} {
		onFakeTime(t, func(t *testing.T, tn *tenant) {
			ahead, reader := tn.stream().script(`BEGIN;`+increment), tn.stream().script(`BEGIN TRANSACTION READONLY`)
			var queued sync.WaitGroup
			for range 30 {
				s := tn.stream()
				queued.Go(func() {
					s.send(execute(begin), execute(count))
					s.want(increment, "")
					time.Sleep(45 * time.Millisecond)
					s.want(`COMMIT`, "")
				})
				synctest.Wait()
			}
			time.AfterFunc(time.Millisecond, func() { ahead.want(`COMMIT`, "") })
			time.AfterFunc(500*time.Millisecond, func() { reader.want(`COMMIT`, "") })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			tn.Drain(ctx)
			committed := tn.stream().run(count).String()
			tn.Resume()
			queued.Wait()
			equal(t, committed, "1")
			tn.stream().want(count, "31")
		})
	}
}
