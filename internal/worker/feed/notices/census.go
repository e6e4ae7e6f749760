package notices

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
)

const (
	// After a pass, the census rests for restFactor times as long, within these bounds.
	restFactor       = 50
	minRest, maxRest = 5 * time.Second, 10 * time.Minute
	retryRest        = time.Second
)

// A Census goes over all the heads again and again, on one worker, for as long as anybody follows the feed.
type Census struct {
	Config
	gate   *pace.Gate
	wanted chan struct{}

	published atomic.Uint64
	fresh     atomic.Bool
}

func newCensus(cfg Config) *Census {
	return &Census{Config: cfg, wanted: make(chan struct{}, 1), gate: pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 0.25, Usual: 0.5, Ceiling: 1}})}
}

// report is for a consumer, and so asks for another pass. It is zero on all workers but one.
func (c *Census) report() report {
	if !c.Elected() {
		return report{}
	}
	fresh := c.fresh.Load() // first, since it vouches for the stamp
	parallel.Signal(c.wanted)
	return report{stamp(c.published.Load()), fresh}
}

// Run returns when ctx ends.
func (c *Census) Run(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-c.wanted:
		case <-ctx.Done():
			return
		}
		roll := c.callRoll(ctx)
		began := time.Now()
		err := c.passOver(pace.WithRank(ctx, pace.Background))
		rest := retryRest
		if err == nil {
			rest = min(max(restFactor*time.Since(began), minRest), maxRest)
			c.fresh.Store(true)
		} else if !failing && ctx.Err() == nil {
			c.Logger.Warn("can't look for changed tenants in storage, and will try again", "err", err)
		}
		if failing = err != nil; !c.rest(ctx, rest, roll) || len(c.wanted) == 0 {
			c.fresh.Store(false)
		}
	}
}

// rest returns false, and early, if the workers' ledgers are no longer those of the roll. Only a pass can find what a lost one had.
func (c *Census) rest(ctx context.Context, most time.Duration, roll map[string]string) bool {
	for end := time.Now().Add(most); time.Now().Before(end); {
		if !ctxtime.Sleep(ctx, min(minRest, time.Until(end))) || !maps.Equal(roll, c.callRoll(ctx)) {
			return false
		}
	}
	return true
}
