package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls                              [ops]prometheus.Counter
	fenced, syncs, fullPasses          prometheus.Counter
	fetched, damaged, lost, slotsMoved prometheus.Counter
	sealed                             prometheus.Observer
	catchingUp, growth, logEntries     prometheus.Gauge
}

func newMetrics(reg prometheus.Registerer) *metrics {
	auto := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		fenced: auto.NewCounter(prometheus.CounterOpts{
			Name: "paddock_fenced_total", Help: "Calls refused for an older lease number.", ConstLabels: prometheus.Labels{"at": "store"},
		}),
		syncs:      counter("paddock_store_head_syncs_total", "Fsyncs of heads. Each covers all calls that were waiting."),
		fetched:    counter("paddock_store_fetched_bytes_total", "Bytes of missing or damaged files fetched from a peer."),
		damaged:    counter("paddock_store_damaged_reads_total", "Reads that found this store's copy of a file corrupt or gone."),
		lost:       counter("paddock_store_lost_files_total", "Times that a file turned out to have no sound copy in the group."),
		slotsMoved: counter("paddock_store_slots_moved_total", "Slots that this store brought over from another group."),
		fullPasses: counter("paddock_store_full_passes_total", "Times that the store has compared all its heads and files with a peer's, since that peer's log of changes couldn't serve."),
		logEntries: auto.NewGauge(prometheus.GaugeOpts{Name: "paddock_store_log_entries", Help: "Changes that the store remembers for peers that may have missed them."}),
		sealed: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "paddock_store_sealed_seconds", Help: "How long each batch of slots that this store brought over was sealed.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 8),
		}),
		growth:     auto.NewGauge(prometheus.GaugeOpts{Name: "paddock_store_files_growth", Help: "Files added since the store started, less those deleted."}),
		catchingUp: auto.NewGauge(prometheus.GaugeOpts{Name: "paddock_store_catching_up", Help: "1 until the store has all its peers' heads and files."}),
	}
	calls := auto.NewCounterVec(prometheus.CounterOpts{Name: "paddock_store_calls_total", Help: "Calls that this store has answered."}, []string{"call"})
	for op, name := range opNames {
		m.calls[op] = calls.WithLabelValues(name)
	}
	return m
}
