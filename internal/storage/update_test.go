package storage_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/metered"
)

func TestRivalUpdatesTakeTurnsOnSlowStorage(t *testing.T) {
	const rivals = 6
	for _, latency := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, deleted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := metered.New(memory.New(), latency, nil)
				ctx, cancel := context.WithTimeout(t.Context(), rivals*(6*latency+100*time.Millisecond)) // one alone makes three calls
				defer cancel()
				var all sync.WaitGroup
				for i := range rivals {
					all.Go(func() {
						time.Sleep(time.Duration(i) * latency * 7 / 10)
						if _, err := storage.Update(ctx, s, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
							head.Deleted = deleted
							return head, nil
						}); err != nil {
							t.Errorf("at %v a call: %v", latency, err)
						}
					})
				}
				all.Wait()
			})
		}
	}
}

func TestRivalUpdatesTakeTurnsThoughTheirChangesAreSlow(t *testing.T) {
	const rivals = 3
	for _, slow := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := metered.New(memory.New(), time.Millisecond, nil)
			ctx, cancel := context.WithTimeout(t.Context(), 2*rivals*slow)
			defer cancel()
			var all sync.WaitGroup
			for i := range rivals {
				all.Go(func() {
					time.Sleep(time.Duration(i) * slow * 7 / 10)
					if _, err := storage.Update(ctx, s, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
						time.Sleep(slow)
						return head, ctx.Err()
					}); err != nil {
						t.Errorf("at %v a change: %v", slow, err)
					}
				})
			}
			all.Wait()
		})
	}
}

func TestAnUpdateOutwaitsARivalThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began, tries := memory.New(), time.Now(), 0
		_, err := storage.Update(t.Context(), s, "a", func(n lease.Number, head lease.Head) (_ lease.Head, err error) {
			if tries++; tries == 1 {
				_, err = s.Claim(t.Context(), "a", n+1)
			}
			return head, err
		})
		if err != nil || tries != 2 || time.Since(began) > 2*timing.RivalTurn {
			t.Errorf("got %v after %d tries and %v", err, tries, time.Since(began))
		}
	})
}
