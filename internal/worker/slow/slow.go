// Package slow takes a worker out of service while its machine is far slower than the others, and
// puts it back once it has been well for a while. journal/slow-machines.md has the reasons.
package slow

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/cluster"
)

// Config ties the watch to one worker.
type Config struct {
	Node *cluster.Node
	// Evict hands the worker's tenants to others, and returns how many went.
	Evict   func(context.Context) int
	TempDir string // on the disk of the log
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Run judges the worker after each window of vitals, until ctx ends.
func Run(ctx context.Context, c Config) {
	w := newWatch(c)
	defer w.comeBack()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.Node.NewVitals():
			w.step(ctx)
		}
	}
}

type watch struct {
	Config
	judge health.Judge
	leave func() // ends what the worker does while it is out; nil unless it is

	evictions, moves prometheus.Counter
}

func newWatch(c Config) *watch {
	w, metrics := &watch{Config: c}, promauto.With(c.Metrics)
	w.evictions = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_slow_evictions_total", Help: "Times that this worker went out of service for being slow."})
	w.moves = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_slow_moves_total", Help: "Tenants that this worker gave away for being slow."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_slow", Help: "1 while this worker is out of service for being slow."}, func() float64 {
		if w.self().State == cluster.Slow {
			return 1
		}
		return 0
	})
	return w
}

func (w *watch) self() cluster.Member {
	self, _ := w.Node.View().Member(w.Node.Peers().Name())
	return self
}

// others returns the workers to compare this one with: those at work on other machines.
func (w *watch) others() (names []string) {
	domain := w.self().Domain
	for _, m := range w.Node.View().Workers() {
		if m.State == cluster.Up && m.Domain != domain {
			names = append(names, m.Name)
		}
	}
	return names
}

func (w *watch) typical() health.Vitals {
	peers := w.Node.Peers()
	return health.Typical(peers.Health().VitalsOf(w.others(), peers.Now()))
}

func (w *watch) step(ctx context.Context) {
	peers := w.Node.Peers()
	finding := w.judge.Observe(*peers.Health().Vitals(), w.typical(), peers.Now())
	self := w.self()
	if (finding.Why == "") != (self.Slow == "") {
		self = w.Node.SetSlow(finding.Why)
	}
	switch out := self.State == cluster.Slow; {
	case out && w.leave == nil:
		w.Logger.Warn("handing tenants over, since this worker is slow", "why", self.Slow)
		w.evictions.Inc()
		w.goOut(ctx, finding.Resource)
	case !out && w.leave != nil:
		w.Logger.Info("no longer out for being slow")
		w.comeBack()
	}
}

func (w *watch) goOut(ctx context.Context, cause health.Resource) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		w.evict(ctx)
		tasks.Go(func() { w.rehearse(ctx, cause) })
		w.keepEmpty(ctx)
	})
	w.leave = func() {
		cancel()
		tasks.Wait()
	}
}

func (w *watch) comeBack() {
	if w.leave != nil {
		w.leave()
		w.leave = nil
	}
}

func (w *watch) evict(ctx context.Context) { w.moves.Add(float64(w.Evict(ctx))) }

// keepEmpty passes on the tenants that a stale route or a failover brings, and those whose move failed.
func (w *watch) keepEmpty(ctx context.Context) {
	for ctxtime.Sleep(ctx, health.Window/2) {
		w.evict(ctx)
	}
}
