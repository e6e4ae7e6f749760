package entry

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestLatencyLooksOnlyAtRecentRequests(t *testing.T) {
	r := New(Config{Metrics: prometheus.NewRegistry()})
	observe := func(n int, ms float64) {
		for range n {
			r.metrics.latency.Observe(ms / 1000)
		}
	}
	observe(1000, 900)
	r.Latency()
	r.metrics.newer.at = time.Now().Add(-latencyWindow)
	observe(980, 2)
	observe(20, 50)
	if p50, p99 := r.Latency(); p50 < 2/1.5 || p50 > 2*1.5 || p99 < 50/1.5 || p99 > 50*1.5 {
		t.Fatalf("got %v and %v ms, want about 2 and 50", p50, p99)
	}
}
