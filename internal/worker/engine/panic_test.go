package engine_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/worker/engine"
)

func TestOnlyABugIsLoggedAndCountedAsAPanic(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	registry := prometheus.NewRegistry()
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), Metrics: registry})
	must(t, err)
	t.Cleanup(e.Close)
	panics := func() float64 {
		families, err := registry.Gather()
		must(t, err)
		for _, f := range families {
			if f.GetName() == "paddock_sql_panics_total" {
				return f.GetMetric()[0].GetCounter().GetValue()
			}
		}
		return -1
	}

	tn := newTenant(t, e, counter)
	var chain strings.Builder // of columns, each of which SQLite compiles inside the one before
	for i := range 100 {
		fmt.Fprintf(&chain, `c%d AS (c%d%s), `, i, i+1, strings.Repeat("+1", 200))
	}
	deep := tn.stream().want(`CREATE TABLE chain(`+chain.String()+`c100)`, "SQLITE_ERROR")
	equal(t, deep.Error.Message, "SQLITE_ERROR: the statement is nested too deeply for SQLite's stack; simplify it")
	tn.stream().want(`SELECT :`+strings.Repeat("a", 2<<20), "ARGS_INVALID")
	equal(t, log.String(), "")
	equal(t, panics(), 0)

	// A cursor calls Flush in the middle of its statement.
	req := tn.request("", []byte(`{"batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(999) FROM generate_series(1, 5000)"}}]}}`))
	req.Cursor = true
	var none []int
	req.Flush = func(chunk []byte, _ engine.Basis) error { return fmt.Errorf("%d", none[len(chunk)]) }
	answer, _, err := tn.Serve(t.Context(), req, nil)
	must(t, err)
	equal(t, bytes.Contains(answer, []byte("SQLITE_INTERNAL")), true)
	equal(t, strings.Contains(log.String(), "index out of range"), true)
	equal(t, strings.Contains(log.String(), "panic_test.go"), true)
	equal(t, panics(), 1)
	tn.stream().want(count, "0")
}
