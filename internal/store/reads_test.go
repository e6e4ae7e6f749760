package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/storage"
)

func TestAGroupThatIsSlowIsSentLittleNewWork(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.stop("b")
	r.stop("c")
	const burst = 200
	sent := func(ctx context.Context) int {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		var reads sync.WaitGroup
		var waited atomic.Int64
		for i := range burst {
			reads.Go(func() {
				if _, err := r.Read(ctx, tenant(i)); errors.Is(err, context.DeadlineExceeded) {
					waited.Add(1)
				}
			})
		}
		reads.Wait()
		return int(waited.Load())
	}
	before := sent(storage.Deferrable(t.Context()))
	if after := sent(storage.Deferrable(t.Context())); before >= burst || after >= before {
		t.Errorf("of %d reads, it was sent %d, and then %d", burst, before, after)
	}
	if n := sent(t.Context()); n != burst {
		t.Errorf("only %d reads were sent for work that is under way", n)
	}
	r.start("b")
	r.start("c")
	r.awaitUp()
	_, err := r.Read(storage.Deferrable(t.Context()), tenant(0))
	must(t, err)
}
