package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"paddock/internal/storage"
)

func TestCallsThatWereGivenUpAreNeverRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, release := newLimiters()[opPut], make(chan struct{})
		ctx, giveUp := context.WithCancel(t.Context())
		var run, refused atomic.Int32
		q := &request{length: storage.MaxFile/64 - callWeight} // 256 of them fill the gate
		for range 300 {
			go func() {
				_, err := g.pass(ctx, q, func() ([]byte, error) {
					run.Add(1)
					<-release
					return nil, nil
				})
				if errors.Is(err, errUnavailable) {
					refused.Add(1)
				}
			}()
		}
		synctest.Wait()
		giveUp()
		synctest.Wait()
		close(release)
		synctest.Wait()
		if run.Load() != 64 || refused.Load() != 44 {
			t.Errorf("%d ran and %d were refused", run.Load(), refused.Load())
		}
	})
}
