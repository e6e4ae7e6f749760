package tenant

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commits, logBytes, repeats prometheus.Counter
	opens, checkpoints, moves  timing
	movePauses                 prometheus.Histogram
	migrations                 *prometheus.CounterVec
}

// A timing is a histogram of how long some work took, by whether it succeeded.
type timing struct{ *prometheus.HistogramVec }

func (t timing) observe(start time.Time, err error) {
	result := "ok"
	if err != nil {
		result = "failed"
	}
	t.WithLabelValues(result).Observe(time.Since(start).Seconds())
}

func newMetrics(registry prometheus.Registerer, load func() Load) *metrics {
	factory, byResult := promauto.With(registry), []string{"result"}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	seconds := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 15)}
	}
	timed := func(name, help string) timing { return timing{factory.NewHistogramVec(seconds(name, help), byResult)} }
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}

	gauge("paddock_open_tenants", "Tenants that this worker writes.", func() float64 { return float64(load().Open) })
	gauge("paddock_checkpoint_backlog_bytes", "Bytes of log that no checkpoint holds yet.", func() float64 { return float64(load().BacklogBytes) })
	gauge("paddock_checkpoint_failing_tenants", "Tenants whose last checkpoint failed.", func() float64 { return float64(load().FailingCheckpoints) })
	return &metrics{
		commits:     counter("paddock_commits_total", "Log records that this worker made as a writer."),
		logBytes:    counter("paddock_commit_bytes_total", "Bytes of the log records that this worker made as a writer."),
		repeats:     counter("paddock_repeated_requests_total", "Requests that found their receipt, and weren't run again."),
		opens:       timed("paddock_tenant_open_seconds", "Time to open a tenant's checkpoint and replay its log."),
		checkpoints: timed("paddock_checkpoint_seconds", "Time to checkpoint a tenant, or to put it to sleep."),
		moves:       timed("paddock_move_seconds", "Time to move a tenant away, warming included."),
		movePauses:  factory.NewHistogram(seconds("paddock_move_pause_seconds", "Time from holding a tenant's writes until the target served.")),
		migrations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_migrations_total", Help: "Migrations run on tenants.",
		}, byResult),
	}
}
