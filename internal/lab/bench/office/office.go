// Package office is a wider workload than the posting: reads, triggers, interactive transactions,
// bank feeds and reports, on a schema of 60 tables. It times each kind of request alone on Paddock,
// PostgreSQL and a local SQLite file.
package office

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/postgres"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

const creation = "create a tenant and read"

// Config says what to run.
type Config struct {
	Engines  []string // "sqlite", "postgres" and "paddock"
	SizesMB  []int64
	Scale    int           // multiplies the rows of a bank feed and of a report, and the large transaction
	Each     time.Duration // how long to repeat each kind of request
	Postgres postgres.Config
}

// A Timing is one kind of request, sent by one client to a tenant of one size.
type Timing struct {
	Engine string `json:"engine"`
	SizeMB int64  `json:"size_mb"`
	Kind   string `json:"kind"`
	bench.Waits
	// GrowthMB is how far the memory of Paddock's workers rose meanwhile, all together.
	GrowthMB float64 `json:"growth_mb,omitempty"`
}

// A Report holds what was measured, all of it with audited books.
type Report struct {
	Timings []Timing `json:"timings"`
}

// An engine gets ready to create tenants with so many past entries.
type engine func(ctx context.Context, entries int64) (create, error)

type create func(context.Context) (database, error)

type runner struct {
	Config
	Report
	log *log.Logger
}

// Run measures the engines one after the other.
func Run(ctx context.Context, lab bench.Lab, c Config) (Report, error) {
	r := &runner{Config: c, log: lab.Log}
	engines := map[string]func(context.Context, bench.Lab) error{"sqlite": r.onSQLite, "postgres": r.onPostgres, "paddock": r.onPaddock}
	if slices.ContainsFunc(c.Engines, func(name string) bool { return engines[name] == nil }) || len(c.SizesMB) == 0 || slices.Min(c.SizesMB) < 1 || c.Scale < 1 {
		return Report{}, errors.New("choose --engines from sqlite, postgres and paddock, and --sizes-mb and --scale of at least 1")
	}
	if err := c.Postgres.Check(); err != nil && slices.Contains(c.Engines, "postgres") {
		return Report{}, err
	}
	for _, name := range c.Engines {
		if err := engines[name](ctx, lab); err != nil {
			return r.Report, fmt.Errorf("%s: %w", name, err)
		}
	}
	return r.Report, nil
}

func (r *runner) onSQLite(ctx context.Context, lab bench.Lab) error {
	dir, remove, err := lab.TempDir()
	if err != nil {
		return err
	}
	db := &localDB{dir: dir}
	return errors.Join(r.timeSizes(ctx, "sqlite", db.engine, nil), db.close(), remove())
}

func (r *runner) onPostgres(ctx context.Context, lab bench.Lab) error {
	return r.Postgres.With(ctx, lab, &bench.Network{}, func(cluster *postgres.Cluster) error {
		conn, err := cluster.Connect(ctx)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return r.timeSizes(ctx, "postgres", onPostgres(conn), nil)
	})
}

func (r *runner) onPaddock(ctx context.Context, lab bench.Lab) error {
	return lab.With(ctx, func(site *bench.Site) error {
		return r.timeSizes(ctx, "paddock", onPaddock(site), site.Local.Role(api.RoleWorker))
	})
}

func (r *runner) timeSizes(ctx context.Context, name string, e engine, workers []*devcluster.Node) error {
	for _, size := range r.SizesMB {
		entries := size * ledger.EntriesIn(bench.SmallLedger)
		create, err := e(ctx, entries)
		if err != nil {
			return err
		}
		o := office{book: ledger.NewBook(0, entries), scale: r.Scale}
		open := func(_ office, ctx context.Context) (err error) {
			if o.database, err = create(ctx); err != nil {
				return err
			}
			return o.readBalance(ctx)
		}
		for _, k := range append([]kind{{name: creation, run: open}}, kinds...) {
			growth := watchMemory(workers)
			waits, err := repeatFor(r.Each, func() error { return errors.Join(k.run(o, ctx), ctx.Err()) })
			timing := Timing{name, size, k.name, waits, float64(growth()) / 1e6}
			if err != nil {
				return fmt.Errorf("%s at %d MB: %w", k.name, size, err)
			}
			r.log.Printf("%s, %d MB, %s: %s", name, size, k.name, waits)
			r.Timings = append(r.Timings, timing)
		}
		if err := o.audit(ctx); err != nil {
			return err
		}
	}
	return nil
}

// repeatFor makes a request at least once, and at most so often that the tenant keeps about its size.
func repeatFor(d time.Duration, request func() error) (bench.Waits, error) {
	const most = 200
	var waits load.Second
	for i, began := 0, time.Now(); i == 0 || i < most && time.Since(began) < d; i++ {
		start := time.Now()
		if err := request(); err != nil {
			return bench.Waits{}, err
		}
		waits.Succeeded.Add(time.Since(start))
	}
	return bench.Summarize(waits), nil
}

// watchMemory returns a function that ends the watch, and says by how many bytes the nodes' memory
// was at most above where it began.
func watchMemory(nodes []*devcluster.Node) (stop func() int64) {
	total := func() (bytes int64) {
		for _, n := range nodes {
			bytes += n.RSS()
		}
		return bytes
	}
	start, growth := total(), make(chan int64)
	go func() {
		for peak, tick := start, time.Tick(20*time.Millisecond); ; {
			select {
			case <-tick:
				peak = max(peak, total())
			case growth <- peak - start:
				return
			}
		}
	}()
	return func() int64 { return max(<-growth, total()-start) }
}

// Print writes the report, with tabs between columns.
func (r Report) Print(w io.Writer) {
	printTable(w, "one client, p50 ms", r.Timings, func(t Timing) string { return fmt.Sprintf("%.3f", t.P50) })
	if watched := slices.DeleteFunc(slices.Clone(r.Timings), func(t Timing) bool { return t.Engine != "paddock" }); len(watched) > 0 {
		fmt.Fprintln(w)
		printTable(w, "the workers' memory rose by, MB", watched, func(t Timing) string { return fmt.Sprintf("%.0f", t.GrowthMB) })
	}
}

// printTable has a row for each kind, and a column for each engine and size.
func printTable(w io.Writer, title string, timings []Timing, cell func(Timing) string) {
	var columns, rows []string
	cells := map[[2]string]string{}
	for _, t := range timings {
		column := fmt.Sprintf("%s, %d MB", t.Engine, t.SizeMB)
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
		if !slices.Contains(rows, t.Kind) {
			rows = append(rows, t.Kind)
		}
		cells[[2]string{t.Kind, column}] = cell(t)
	}
	fmt.Fprintf(w, "%s\t%s\n", title, strings.Join(columns, "\t"))
	for _, row := range rows {
		fmt.Fprint(w, row)
		for _, column := range columns {
			fmt.Fprintf(w, "\t%s", cells[[2]string{row, column}])
		}
		fmt.Fprintln(w)
	}
}
