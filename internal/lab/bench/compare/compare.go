// Package compare runs the posting on PostgreSQL and on Paddock in turn, on the same cores and from
// the same generator. Only one of them runs at a time, so neither pays for the other's checkpoints.
package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/postgres"
	"paddock/internal/lab/ledger"
)

// Postgres is the name of the system that the others are compared with.
const Postgres = "postgres"

const (
	postgresConns = 192 // its best; an open loop queues for these
	p99Limit      = 10  // milliseconds
	fixedRate     = 5000
	proofSteps    = 5
	proofTries    = 4
)

// Config says what to compare.
type Config struct {
	Systems  []string // Postgres, or a bench.Via for Paddock
	Runs     int
	Tenants  int
	Layout   ledger.Layout
	Clients  int           // Paddock's, at peak
	Settle   time.Duration // of load on Paddock before the peak is measured, so that its timed checkpoints have begun
	Peak     time.Duration // long enough for checkpoints and compaction
	Step     time.Duration // of every other measurement
	Soak     time.Duration // 0 skips it
	Postgres postgres.Config
	History  int64 // past entries for each of PostgreSQL's tenants
}

// A Run holds one system's figures, from one start on empty disks.
type Run struct {
	System    string        `json:"system"`
	Peak      bench.Figures `json:"peak"`
	OneClient bench.Figures `json:"one_client"`
	FixedRate bench.Figures `json:"at_5000"`
	OneTenant bench.Figures `json:"one_tenant"`
	Soak      bench.Figures `json:"soak,omitzero"`
	Curve     []Point       `json:"curve"`
	// Sustained is the highest rate that kept p99 within 10 ms for several steps' time.
	Sustained float64 `json:"sustained"`
	Books     string  `json:"books"`
}

// A Point is an open loop at one rate.
type Point struct {
	Rate float64 `json:"rate"`
	bench.Figures
}

func (p Point) sustained() bool { return p.Failed == 0 && p.P99 <= p99Limit }

func (c Config) validate() error {
	for _, system := range c.Systems {
		if system == Postgres {
			if err := c.Postgres.Check(); err != nil {
				return err
			}
		} else if err := new(bench.Via).Set(system); err != nil {
			return fmt.Errorf("there is no system %q: %w, or %s", system, err, Postgres)
		}
	}
	if c.Runs < 1 || len(c.Systems) == 0 || c.History < 0 || c.History%2 != 0 {
		return errors.New("give at least one run and one system, and an even --postgres-history")
	}
	return bench.Load{Traffic: bench.Traffic{Tenants: c.Tenants}, Clients: c.Clients, Duration: min(c.Peak, c.Step)}.Validate()
}

// Compare makes the runs, alternating between the systems. After an error it returns those it made.
func Compare(ctx context.Context, lab bench.Lab, c Config) (runs []Run, err error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	for _, name := range slices.Repeat(c.Systems, c.Runs) {
		t := trial{Config: c, log: lab.Log, run: Run{System: name}}
		if name == Postgres {
			err = c.Postgres.With(ctx, lab, func(cluster *postgres.Cluster) error { return t.onPostgres(ctx, cluster) })
		} else {
			err = lab.With(ctx, func(site *bench.Site) error { return t.onPaddock(ctx, site) })
		}
		if err != nil {
			return runs, fmt.Errorf("%s: %w", name, err)
		}
		runs = append(runs, t.run)
	}
	return runs, nil
}

// A trial makes one Run. After an error, its further measurements do nothing.
type trial struct {
	Config
	log    *log.Logger
	system bench.System
	run    Run
	err    error
}

func (t *trial) onPostgres(ctx context.Context, cluster *postgres.Cluster) error {
	pool, err := cluster.Pool(ctx, postgresConns)
	if err != nil {
		return err
	}
	defer pool.Close()
	t.Clients, t.Settle = postgresConns, 0 // its checkpoints go by the size of its log
	t.system, t.err = cluster.System(ctx, pool, t.Layout, t.Tenants, t.History)
	return t.measureAll(ctx)
}

func (t *trial) onPaddock(ctx context.Context, site *bench.Site) error {
	t.system, t.err = site.System(ctx, bench.Via(t.run.System), t.Layout, t.Tenants)
	return t.measureAll(ctx)
}

func (t *trial) measureAll(ctx context.Context) error {
	r := &t.run
	r.Peak = t.measure(ctx, "peak", bench.Load{Clients: t.Clients, Warmup: t.Settle, Duration: t.Peak})
	r.FixedRate = t.measure(ctx, "5000/s", bench.Load{Rate: fixedRate})
	r.OneClient = t.measure(ctx, "one client", bench.Load{Clients: 1})
	t.sweep(ctx)
	if t.Soak > 0 {
		r.Soak = t.measure(ctx, "soak", bench.Load{Rate: r.Peak.CommitsPerS / 2, Duration: t.Soak})
	}
	r.OneTenant = t.measure(ctx, "one tenant", bench.Load{Traffic: bench.Traffic{Tenants: 1}, Clients: 64})
	if t.err == nil {
		t.err = t.system.Audit(ctx)
		r.Books = bench.Verdict(t.err)
	}
	return t.err
}

// sweep finds the highest rate at which p99 stays within its limit. A short step can be lucky, so the
// best of them must then hold for longer, or be lowered until it does.
func (t *trial) sweep(ctx context.Context) {
	r := &t.run
	holds := func(share float64, d time.Duration) bool {
		rate := share * r.Peak.CommitsPerS
		p := Point{rate, t.measure(ctx, fmt.Sprintf("%.0f/s for %v", rate, d), bench.Load{Rate: rate, Duration: d})}
		r.Curve = append(slices.DeleteFunc(r.Curve, func(short Point) bool { return short.Rate == rate }), p)
		slices.SortFunc(r.Curve, func(a, b Point) int { return cmp.Compare(a.Rate, b.Rate) })
		return p.sustained()
	}
	// A miss may be one stall, so the climb goes on. It stops short of an overload, whose backlog and
	// connections would weigh on what comes next.
	best := shares[0]
	for _, share := range shares {
		if holds(share, t.Step) {
			best = share
		} else if r.Curve[len(r.Curve)-1].P50 > p99Limit/2 {
			break
		}
	}
	if holds(best+0.05, t.Step) {
		best += 0.05
	}
	for range proofTries {
		if holds(best, proofSteps*t.Step) {
			r.Sustained = best * r.Peak.CommitsPerS
			return
		}
		best *= 0.88
	}
}

var shares = []float64{0.2, 0.4, 0.5, 0.6, 0.7, 0.8} // of the peak

func (t *trial) measure(ctx context.Context, what string, l bench.Load) (f bench.Figures) {
	if t.err != nil {
		return f
	}
	if l.Tenants == 0 {
		l.Traffic = bench.Traffic{Tenants: t.Tenants, Hot: bench.Posting.Hot, HotShare: bench.Posting.HotShare}
	}
	l.Duration = cmp.Or(l.Duration, t.Step)
	l.Warmup = max(l.Warmup, min(l.Duration/5, 10*time.Second))
	f, t.err = bench.Measure(ctx, t.system, l)
	t.log.Printf("%s, %s: %s", t.run.System, what, f)
	bench.PrintErrors(t.log.Writer(), f.Errors)
	return f
}
