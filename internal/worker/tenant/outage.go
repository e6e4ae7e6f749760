package tenant

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	failover "paddock/internal/base/timing"
)

// downAfter is how long storage may leave a tenant's head unread, before it counts as down.
const downAfter = 2 * failover.Silence

// An outage tells storage that is down for one tenant from storage that is slow, by a probe that asks little of it.
// A wrong verdict costs time, never data.
type outage struct {
	mu     sync.Mutex
	began  time.Time // the probes that are still unanswered, or zero
	lateAt time.Time // when one was last answered that had taken over downAfter
}

// suspect repeats a probe in the background, until it succeeds or end is closed.
func (o *outage) suspect(probe func(context.Context) error, end <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// Storage that is only that slow would otherwise cut short every attempt of a request.
	if !o.began.IsZero() || time.Since(o.lateAt) < failover.Hold {
		return
	}
	o.began = time.Now()
	go func() {
		took := repeatProbe(probe, end)
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.began = (time.Time{}); took >= downAfter {
			o.lateAt = time.Now()
		}
	}()
}

func repeatProbe(probe func(context.Context) error, end <-chan struct{}) (lastTook time.Duration) {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), failover.StorageCall)
		began := time.Now()
		err := probe(ctx)
		if cancel(); err == nil {
			return time.Since(began)
		}
		select {
		case <-end:
			return 0
		case <-time.After(lookEvery):
		}
	}
}

func (o *outage) down() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.began.IsZero() && time.Since(o.began) >= downAfter
}

// await returns when storage answers, or at the deadline.
func (o *outage) await(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for o.down() && ctx.Err() == nil {
		ctxtime.Sleep(ctx, lookEvery)
	}
}

func (t *tenant) probeStorage(ctx context.Context) error {
	_, err := t.host.cfg.Storage.Read(ctx, t.name)
	return err
}
