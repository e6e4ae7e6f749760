// Package orm measures transactions as ORMs send them, a statement a round trip, on one tenant.
package orm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// The ways to begin a transaction that can be measured.
const (
	Immediate  = "immediate"  // Drizzle and Kysely
	Deferred   = "deferred"   // Prisma and database/sql
	Concurrent = "concurrent" // BEGIN CONCURRENT
	Postgres   = "postgres"   // SERIALIZABLE
	Committed  = "postgres-read-committed"
)

// Modes lists them.
var Modes = []string{Immediate, Deferred, Concurrent, Postgres, Committed}

const (
	warmup  = 2  // seconds
	readers = 50 // beside one writer
)

// Config says how to measure.
type Config struct {
	Clients  int     // in the closed loop
	Rate     float64 // of the open loop; 0 skips it
	Duration time.Duration
	// Delay is added to each of a client's requests, in place of a network.
	Delay time.Duration
}

// A Row is one load's figures.
type Row struct {
	Mode      string  `json:"mode"`
	Load      string  `json:"load"`
	PerSecond float64 `json:"per_s"`
	Conflicts float64 `json:"conflicts_percent"`
	bench.Waits
	Errors map[string]load.Errors `json:"errors,omitempty"`
}

// Print writes rows as a table, with tabs.
func Print(w io.Writer, rows []Row) {
	fmt.Fprintf(w, "mode\tload\ta second\tconflicts %%\t%s\n", bench.WaitsHeader)
	for _, r := range rows {
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%.2f\t%s\n", r.Mode, r.Load, r.PerSecond, r.Conflicts, r.Columns())
	}
	for _, r := range rows {
		bench.PrintErrors(w, r.Errors)
	}
}

// Run measures one mode on a new database, and audits that.
func Run(ctx context.Context, db Database, mode string, c Config) (rows []Row, err error) {
	books := &books{db: db, delay: c.Delay}
	end := warmup + bench.Seconds(c.Duration)
	measure := func(start func(*load.Generator), classes ...string) {
		g := load.New(time.Now())
		start(g)
		g.Await(ctx, end)
		recording := g.Stop()
		err = errors.Join(err, bench.CheckAnswers(recording))
		for _, class := range classes {
			window := recording.Window(warmup, end, class)
			rows = append(rows, Row{Mode: mode, Load: class, PerSecond: float64(window.Finished) / float64(end-warmup), Waits: bench.Summarize(window)})
		}
		last := &rows[len(rows)-1]
		last.Conflicts, last.Errors = books.takeConflicts(), recording.Errors
	}
	pay := func() load.Outcome { return bench.Failure(books.pay(ctx)) }

	closed := fmt.Sprintf("%d clients", c.Clients)
	measure(func(g *load.Generator) { g.Closed(closed, c.Clients, pay) }, closed)
	queues := (mode == Immediate || mode == Deferred) && rows[0].PerSecond < c.Rate // and the queue would only grow
	if c.Rate > 0 && !queues {
		open := fmt.Sprintf("%g a second", c.Rate)
		measure(func(g *load.Generator) { g.Open(open, c.Rate, pay) }, open)
	}
	if slices.Contains([]string{Deferred, Committed}, mode) {
		reading, writing := fmt.Sprintf("%d readers", readers), "a writer beside them"
		measure(func(g *load.Generator) {
			g.Closed(reading, readers, func() load.Outcome { return bench.Failure(books.review(ctx)) })
			g.Closed(writing, 1, pay)
		}, reading, writing)
	}
	return rows, errors.Join(err, books.audit(ctx))
}
