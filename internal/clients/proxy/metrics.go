package proxy

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/clients/delivery"
)

type metrics struct {
	latency            prometheus.Histogram
	resends            prometheus.Counter
	unkept             prometheus.Counter
	beside, afterwards prometheus.Counter
	refusals           *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	return &metrics{
		latency: with.NewHistogram(prometheus.HistogramOpts{
			Name: "paddock_proxy_request_seconds", Help: "From an SQL request's last byte to its answer's first.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}),
		resends: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_proxy_resends_total", Help: "Attempts at SQL requests after their first.",
		}),
		unkept: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_proxy_unkept_requests_total", Help: "SQL requests that were too large to keep, and so could not have been sent again.",
		}),
		beside: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_proxy_confirmations_total", Help: "Answers whose lease a standby confirmed to the proxy, beside the request.",
		}),
		afterwards: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_proxy_late_confirmations_total", Help: "Answers whose lease the writer had to confirm after all, since the standby was late or had been replaced.",
		}),
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_proxy_refusals_total", Help: "Refusals that clients got, by code.",
		}, []string{"code"}),
	}
}

func (m *metrics) observe(r *delivery.Request) {
	m.latency.Observe(time.Since(r.Arrived).Seconds())
	if r.Attempts > 1 {
		m.resends.Add(float64(r.Attempts - 1))
	}
	switch r.Proof {
	case delivery.Beside:
		m.beside.Inc()
	case delivery.Afterwards:
		m.afterwards.Inc()
	case delivery.ByWriter:
	}
	if r.Upload != nil {
		m.unkept.Inc()
	}
}
