package engine

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"paddock/api"
	"paddock/internal/worker/admit"
)

type metrics struct {
	errors                       *prometheus.CounterVec
	expired, rehearsals, earlier prometheus.Counter
	loans, recalls, lostLoans    prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, e *Engine) *metrics {
	with := promauto.With(registry)
	gauge := func(name, help string, read func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("paddock_sql_streams", "Streams held for an open transaction or temporary tables.", e.streams.Load)
	gauge("paddock_sql_idle_connections", "SQLite connections in the pool.", func() int64 { return e.pool.Stats().Idle })
	gauge("paddock_sql_idle_connection_bytes", "Memory of the pool's connections.", func() int64 { return e.pool.Stats().IdleBytes })
	for how, read := range map[string]func() int64{
		"reused": func() int64 { return e.pool.Stats().Reused },
		"opened": func() int64 { return e.pool.Stats().Opened },
	} {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name:        "paddock_sql_connections_total",
			Help:        "Connections given to requests: reused, or opened.",
			ConstLabels: prometheus.Labels{"how": how},
		}, func() float64 { return float64(read()) })
	}
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "paddock_sql_prepares_total", Help: "Statements that had to be compiled or planned, since no connection at hand had them.",
	}, func() float64 { return float64(e.pool.Prepares()) })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "paddock_sql_panics_total", Help: "Statements ended by a bug in Paddock or SQLite. The log has each one's stack.",
	}, func() float64 { return float64(e.pool.Stats().Panics) })
	admit.Report(registry, "cores", e.cpu)
	admit.Report(registry, "statements", e.running)
	admit.Report(registry, "streams", e.held)
	return &metrics{
		errors: with.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_sql_errors_total", Help: "Statements that failed, by Hrana code.",
		}, []string{"code"}),
		loans: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_loans_total", Help: "Transactions whose write turn this writer lent to the standby in their caller's zone.",
		}),
		recalls: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_loans_recalled_total", Help: "Loans that it asked back, since they took over 100 ms or something needed their transaction.",
		}),
		lostLoans: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_loans_lost_total", Help: "Lent transactions that were rolled back, nearly always because their borrower failed.",
		}),
		earlier: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_sql_earlier_reads_total", Help: "Reads that saw the version before a commit that was under way, and so didn't wait for it.",
		}),
		rehearsals: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_sql_rehearsals_total", Help: "Writes that first ran on a snapshot, to fetch their pages outside the write turn.",
		}),
		expired: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_sql_streams_expired_total", Help: "Held streams ended by a timeout or a change of writer.",
		}),
	}
}

// Loans returns the counts of lent transactions.
func (e *Engine) Loans() api.Loans {
	read := func(counter prometheus.Counter) int64 {
		var value dto.Metric
		_ = counter.Write(&value) // a counter's never fails
		return int64(value.GetCounter().GetValue())
	}
	return api.Loans{Lent: read(e.metrics.loans), Recalled: read(e.metrics.recalls), Lost: read(e.metrics.lostLoans)}
}
