package provision

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// showEvery leaves a slow publish time to arrive before the least patient rival gives up.
const showEvery = uploadWait / 6

// A progress shows a creation's rivals that it gets on, by publishing its tombstone again with the next odd
// Seq. One that is stuck shows nothing, and so loses the name as a dead one does.
type progress struct {
	made atomic.Bool // since it was last shown
	// putOffJanitor shows the tombstone at once, with another sweep time.
	putOffJanitor func(until time.Time) error
	// stop returns the last version of the tombstone that storage may have.
	stop func() lease.Head
}

// atWork says whether a head is a creation's tombstone. The one that a janitor leaves has Seq 2.
func atWork(head lease.Head) bool { return head.SweepAt > 1 && head.Seq%2 == 1 }

func showProgress(ctx context.Context, s storage.Storage, name string, tombstone lease.Head) *progress {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	var mu sync.Mutex
	show := func(sweepAt int64) error {
		mu.Lock()
		defer mu.Unlock()
		tombstone.Seq, tombstone.SweepAt = tombstone.Seq+2, max(tombstone.SweepAt, sweepAt)
		return s.Publish(ctx, name, tombstone)
	}
	p := &progress{
		putOffJanitor: func(until time.Time) error { return show(until.Unix()) },
		stop: func() lease.Head {
			cancel()
			showing.Wait()
			return tombstone
		},
	}
	showing.Go(func() {
		for ctxtime.Sleep(ctx, showEvery) {
			if p.made.Swap(false) {
				_ = show(0) // if a rival has the name, the work itself is refused
			}
		}
	})
	return p
}

// call is a [storage.Interceptor].
func (p *progress) call(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
	defer p.made.Store(true)
	return run(ctx)
}

// Write counts bytes that have gone into the upload.
func (p *progress) Write(b []byte) (int, error) {
	p.made.Store(true)
	return len(b), nil
}

func (p *progress) reader(r io.Reader) io.Reader { return io.TeeReader(r, p) }
