package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/worker/replication/protocol"
)

type metrics struct {
	events            map[protocol.Event]prometheus.Counter
	syncs, endangered prometheus.Counter
	delegated         prometheus.Counter
}

func newMetrics(reg prometheus.Registerer, status func() Status) *metrics {
	with := promauto.With(reg)
	takeovers := with.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_takeovers_total", Help: "Takeovers by this worker, by what became of them.",
	}, []string{"kind"})
	fenced := with.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_fenced_total", Help: "Refusals of a superseded lease, by the role that noticed.",
	}, []string{"at"})
	m := &metrics{
		syncs: with.NewCounter(prometheus.CounterOpts{Name: "paddock_log_syncs_total", Help: "Batches fsynced to the log."}),
		endangered: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_endangered_tenants_total", Help: "Tenants taken over after the operator accepted a loss.",
		}),
		delegated: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_delegated_answers_total", Help: "Answers whose wait a writer left to this worker, as its standby.",
		}),
		events: map[protocol.Event]prometheus.Counter{
			protocol.Unfinished: with.NewCounter(prometheus.CounterOpts{
				Name: "paddock_delegated_answers_late_total", Help: "Delegated answers for which this worker turned to the writer after all.",
			}),
			protocol.Unmarked: with.NewCounter(prometheus.CounterOpts{
				Name: "paddock_two_disk_fallbacks_total", Help: "Times that a tenant went from committing on three disks to two, mostly since a member was late.",
			}),
			protocol.Leased: with.NewCounter(prometheus.CounterOpts{
				Name: "paddock_leased_statements_total", Help: "Statements that needed no word from a standby, since their transaction had a read lease here.",
			}),
			protocol.Outwaited: with.NewCounter(prometheus.CounterOpts{
				Name: "paddock_takeovers_delayed_total", Help: "Takeovers that waited, for at most 320 ms, until any read lease had run out.",
			}),
			protocol.RefusedStale: fenced.WithLabelValues("standby"),
			protocol.Fenced:       fenced.WithLabelValues("writer"),
		},
	}
	for _, e := range []protocol.Event{protocol.ColdOpen, protocol.Failover, protocol.Pull, protocol.Move, protocol.Repair, protocol.Regroup, protocol.Abandoned} {
		m.events[e] = takeovers.WithLabelValues(string(e))
	}
	if reg != nil {
		reg.MustRegister(statusCollector(status))
	}
	return m
}

// A statusCollector reports one [Status] as several gauges.
type statusCollector func() Status

func (c statusCollector) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, ch) }

func (c statusCollector) Collect(ch chan<- prometheus.Metric) {
	s := c()
	gauge := func(name, help string, value int64) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	gauge("paddock_leases_writing", "Tenants that this worker writes.", int64(s.Writing))
	gauge("paddock_leases_standing_by", "Tenants that this worker stands by for.", int64(s.StandingBy))
	gauge("paddock_leases_repairing", "Tenants whose writer or standbys must still be replaced.", int64(s.Repairing))
	gauge("paddock_leases_unprotected", "Tenants written with no standby, whose every commit goes to storage.", int64(s.Unprotected))
	gauge("paddock_leases_on_two_disks", "Tenants that commit on fewer disks than the three that the cluster is set to.", int64(s.OnTwo))
	gauge("paddock_leases_waiting", "Tenants that wait for a lost directory or head to return, or for the operator.", int64(len(s.Waiting)))
	gauge("paddock_heartbeat_peers", "Workers that this one exchanges heartbeats with.", int64(s.Peers))
	gauge("paddock_log_bytes", "Bytes of the log that no checkpoint has made unnecessary.", s.LogBytes)
	gauge("paddock_log_limit_bytes", "The size near which the log refuses writes.", s.LogLimit)
}
