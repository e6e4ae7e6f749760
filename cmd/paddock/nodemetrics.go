package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"paddock/internal/base/loop"
	"paddock/internal/base/version"
)

// newRegistry returns a registry with the metrics that every process has.
func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "paddock_build_info", Help: "Always 1. Its label is the program's version.", ConstLabels: prometheus.Labels{"version": version.String()},
	}).Set(1)
	return registry
}

// reportLoop adds the metrics of a process that serves requests on the loop.
func reportLoop(registry prometheus.Registerer) {
	counter := func(name, help string, read func(loop.Totals) float64) {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return read(loop.Measure()) })
	}
	counter("paddock_loop_runs_total", "Pieces of short work that were begun, such as a request's SQL or a read of a socket.",
		func(t loop.Totals) float64 { return float64(t.Runs) })
	counter("paddock_loop_work_seconds_total", "The time that they took. Its rate is about how many cores short work needs.",
		func(t loop.Totals) float64 { return t.Worked.Seconds() })
	counter("paddock_loop_wait_seconds_total", "The time for which they waited for a thread.",
		func(t loop.Totals) float64 { return t.Waited.Seconds() })
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_loop_threads", Help: "How many threads now stand by for short work."},
		func() float64 { return float64(loop.Measure().Runners) })
}

// A metricsAddress is where a process that checks no tokens serves its metrics. Empty means nowhere.
type metricsAddress string

func addMetricsFlag(cmd *cobra.Command) *metricsAddress {
	return (*metricsAddress)(cmd.Flags().String("metrics-listen", "", "an address at which to serve /metrics, with no token (default: none)"))
}

// serve answers until the process ends.
func (a metricsAddress) serve(metrics *prometheus.Registry, logger *slog.Logger) error {
	return a.serveWith(net.Listen, metrics, logger)
}

func (a metricsAddress) serveWith(listen func(network, address string) (net.Listener, error), metrics *prometheus.Registry, logger *slog.Logger) error {
	if a == "" {
		return nil
	}
	listener, err := listen("tcp", string(a))
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
			logger.Error("no longer serving metrics", "error", err)
		}
	}()
	return nil
}
