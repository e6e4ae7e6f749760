package entry

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

// latencyWindow is the least time that [Server.Latency] looks back.
const latencyWindow = 2 * time.Second

type metrics struct {
	latency  prometheus.Histogram
	refusals *prometheus.CounterVec

	mu           sync.Mutex
	older, newer sample
}

// A sample is the latency histogram at one moment.
type sample struct {
	at time.Time
	*dto.Histogram
}

func newMetrics(r prometheus.Registerer) *metrics {
	return &metrics{
		latency: promauto.With(r).NewHistogram(prometheus.HistogramOpts{
			Name:    "paddock_sql_request_seconds",
			Help:    "Time from receiving an SQL request to having its answer or refusal.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 1.5, 28),
		}),
		refusals: promauto.With(r).NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_http_refusals_total", Help: "Requests refused as a whole.",
		}, []string{"code"}),
	}
}

// Latency returns the median and the 99th percentile, in milliseconds, of the SQL requests that
// this worker received lately. They are estimates from the histogram's buckets.
func (e *Entry) Latency() (p50, p99 float64) {
	var m dto.Metric
	_ = e.metrics.latency.Write(&m) // a histogram's Write never fails
	now := sample{time.Now(), m.GetHistogram()}

	e.metrics.mu.Lock()
	defer e.metrics.mu.Unlock()
	if now.at.Sub(e.metrics.newer.at) >= latencyWindow {
		e.metrics.older, e.metrics.newer = e.metrics.newer, now
	}
	return 1000 * now.quantile(e.metrics.older, 0.5), 1000 * now.quantile(e.metrics.older, 0.99)
}

// quantile looks only at what was observed since the earlier sample.
func (s sample) quantile(earlier sample, q float64) float64 {
	rank := q * float64(s.GetSampleCount()-earlier.GetSampleCount())
	if rank == 0 {
		return 0
	}
	var bound, below float64
	for i, bucket := range s.GetBucket() {
		count := float64(bucket.GetCumulativeCount())
		if earlier.Histogram != nil {
			count -= float64(earlier.GetBucket()[i].GetCumulativeCount())
		}
		if count >= rank {
			return bound + (bucket.GetUpperBound()-bound)*(rank-below)/(count-below)
		}
		bound, below = bucket.GetUpperBound(), count
	}
	return bound
}
