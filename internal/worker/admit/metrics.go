package admit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Report adds a gate, a pool or a CPU to the metrics, under a name.
func Report(to prometheus.Registerer, name string, resource interface{ Waiting() int }) {
	gauge := func(metric, help string, read func() float64) {
		promauto.With(to).NewGaugeFunc(prometheus.GaugeOpts{Name: metric, Help: help, ConstLabels: prometheus.Labels{"for": name}}, read)
	}
	gauge("paddock_admission_waiting", "Requests that wait for their share of a resource.", func() float64 { return float64(resource.Waiting()) })
	if pool, ok := resource.(*Pool); ok {
		gauge("paddock_admission_bytes", "Memory or disk that requests have claimed.", func() float64 { return float64(pool.Used()) })
	}
}
