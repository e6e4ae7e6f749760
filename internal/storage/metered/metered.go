// Package metered counts and times the calls to a storage, and can slow them down, so that a
// benchmark on Paddock's own stores shows what S3 would cost in requests and in waiting.
package metered

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/storage"
)

type meter struct {
	delay   time.Duration
	calls   *prometheus.CounterVec
	bytes   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
}

// New wraps s. Every call first waits for delay.
func New(s storage.Storage, delay time.Duration, reg prometheus.Registerer) storage.Storage {
	metrics := promauto.With(reg)
	m := &meter{
		delay: delay,
		calls: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_storage_calls_total", Help: "Calls to shared storage, by result: ok, stale, missing or failed.",
		}, []string{"call", "result"}),
		bytes: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_storage_bytes_total", Help: "Bytes of files sent to shared storage, or asked of it.",
		}, []string{"call"}),
		seconds: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "paddock_storage_call_seconds", Help: "How long calls to shared storage take.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}, []string{"call"}),
	}
	return storage.Intercept(s, m.measure)
}

func (m *meter) measure(ctx context.Context, call storage.Call, run func(context.Context) error) error {
	if call.Bytes > 0 {
		m.bytes.WithLabelValues(call.Kind).Add(float64(call.Bytes))
	}
	began := time.Now()
	if m.delay > 0 && !ctxtime.Sleep(ctx, m.delay) {
		return ctx.Err()
	}
	err, result := run(ctx), "failed"
	switch {
	case err == nil:
		result = "ok"
	case errors.Is(err, storage.ErrStale):
		result = "stale"
	case errors.Is(err, storage.ErrNoFile):
		result = "missing"
	}
	m.calls.WithLabelValues(call.Kind, result).Inc()
	m.seconds.WithLabelValues(call.Kind).Observe(time.Since(began).Seconds())
	return err
}
