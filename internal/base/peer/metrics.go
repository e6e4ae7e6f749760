package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections                            prometheus.Gauge
	dials, silences, dropped, writes, sent prometheus.Counter
}

func newMetrics(r prometheus.Registerer) metrics {
	f := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "paddock_peer_" + name, Help: help})
	}
	return metrics{
		connections: f.NewGauge(prometheus.GaugeOpts{Name: "paddock_peer_connections", Help: "Open connections to other nodes."}),
		dials:       counter("dials_total", "Attempts to connect to another node."),
		silences:    counter("silences_total", "Times that another node fell silent, and calls to it were failed."),
		dropped:     counter("dropped_total", "Messages dropped for lack of a connection, or of room in its queue."),
		writes:      counter("writes_total", "Batches written to other nodes."),
		sent:        counter("sent_bytes_total", "Bytes written to other nodes, before encryption."),
	}
}
