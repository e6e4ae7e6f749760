// Package slow keeps a worker empty while it is out of service for being slow, and gives it something
// to be judged on meanwhile. journal/slow-machines.md has the reasons.
package slow

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/base/pulse"
	"paddock/internal/base/timing"
	"paddock/internal/cluster"
)

const (
	lookEvery  = 200 * time.Millisecond
	evictEvery = 500 * time.Millisecond
)

// Config ties the package to one worker.
type Config struct {
	Node *cluster.Node
	// Evict hands the worker's tenants to others, and returns how many went.
	Evict   func(context.Context) int
	TempDir string // on the disk of the log
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Run returns when ctx ends.
func Run(ctx context.Context, c Config) {
	metrics := promauto.With(c.Metrics)
	out := metrics.NewGauge(prometheus.GaugeOpts{Name: "paddock_slow", Help: "1 while this worker is out of service for being slow."})
	moves := metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_slow_moves_total", Help: "Tenants that this worker gave away for being slow."})
	for c.await(ctx, true) {
		c.Logger.Warn("handing tenants over, since this worker is slow")
		out.Set(1)
		trial := c.Node.Trial()
		spell, end := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		tasks.Go(func() {
			c.yieldToPulls(spell)
			moves.Add(float64(c.Evict(spell)))
			tasks.Go(func() { c.standTrials(spell, trial) })
			// A move may have failed, and a stale route or a failover may bring a tenant.
			for ctxtime.Sleep(spell, evictEvery) {
				moves.Add(float64(c.Evict(spell)))
			}
		})
		c.await(ctx, false)
		end()
		tasks.Wait()
		out.Set(0)
	}
}

// yieldToPulls holds back the moves of a worker that is late in all it does. They would only delay its answers to its standbys' fences.
func (c Config) yieldToPulls(ctx context.Context) {
	self, _ := c.Node.View().Member(c.Node.Peers().Name())
	if waits := c.Node.Peers().Health().Vitals().Wait; self.Crawls && max(waits[health.CPU], waits[health.Links]) >= timing.Probe {
		ctxtime.Sleep(ctx, timing.Promise)
	}
}

// await returns true once the worker is out or in, as asked, and false if ctx ends first.
func (c Config) await(ctx context.Context, out bool) bool {
	for range pulse.Every(ctx, lookEvery) {
		if self, _ := c.Node.View().Member(c.Node.Peers().Name()); (self.State == cluster.Slow) == out {
			return true
		}
	}
	return false
}
