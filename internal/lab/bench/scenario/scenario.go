// Package scenario measures what clients see while a cluster fails over, moves tenants, restarts or
// is abused. Every run has a new cluster, counts waits from when requests were due, and ends with
// an audit of the books.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/timing"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// HotRate is how many commits a second a hot tenant usually makes.
const HotRate = 500

// settle is how many seconds of load come before anything is measured.
const settle = 5

// A Scenario makes one run, in the given lab.
type Scenario interface {
	Run(context.Context, bench.Lab) (Report, error)
}

// A Report is one run's figures.
type Report struct {
	Figures []Figure               `json:"figures"`
	Errors  map[string]load.Errors `json:"errors,omitempty"`
	Books   string                 `json:"books"`
}

// A Figure is one number, and its target if it has one.
type Figure struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Target string  `json:"target,omitempty"`
	Missed bool    `json:"missed,omitempty"`
}

// Repeat makes so many runs. After an error it returns those that got as far as their audit.
func Repeat(ctx context.Context, lab bench.Lab, s Scenario, runs int) (reports []Report, err error) {
	for i := range runs {
		lab.Log.Printf("run %d of %d", i+1, runs)
		report, err := s.Run(ctx, lab)
		if report.Books != "" {
			reports = append(reports, report)
		}
		if err != nil {
			return reports, err
		}
	}
	return reports, nil
}

// Print writes the runs side by side, with tabs between them.
func Print(w io.Writer, reports []Report) {
	row := func(name, target string, cell func(int, Report) string) {
		fmt.Fprintf(w, "%s\t%s", name, target)
		for i, r := range reports {
			fmt.Fprintf(w, "\t%s", cell(i, r))
		}
		fmt.Fprintln(w)
	}
	row("", "target", func(i int, _ Report) string { return fmt.Sprintf("run %d", i+1) })
	for n, f := range reports[0].Figures {
		row(f.Name, f.Target, func(_ int, r Report) string { return r.Figures[n].text() })
	}
	row("books", "ok", func(_ int, r Report) string { return r.Books })
	for _, r := range reports {
		bench.PrintErrors(w, r.Errors)
	}
}

func (f Figure) text() string {
	text := fmt.Sprintf("%.2f", f.Value)
	if f.Value >= 100 || f.Value == math.Trunc(f.Value) {
		text = fmt.Sprintf("%.0f", f.Value)
	}
	if f.Missed {
		text += " MISSED"
	}
	return text
}

// A stage is one run's cluster, load and findings.
type stage struct {
	*bench.Site
	*load.Generator // nil until begin
	report          Report
	tenants         []*bench.Tenant // all that are audited
}

// perform runs play on a new cluster of so many workers, unless the lab says otherwise. Then it
// stops the load, and audits the books.
func perform(ctx context.Context, lab bench.Lab, workers int, play func(*stage) error) (Report, error) {
	lab.Cluster.Workers = cmp.Or(lab.Cluster.Workers, workers)
	if lab.Cluster.Workers < 3 {
		return Report{}, errors.New("a scenario needs at least 3 workers")
	}
	var s stage
	err := lab.With(ctx, func(site *bench.Site) error {
		s.Site = site
		err := play(&s)
		if s.Generator != nil {
			s.report.Errors = s.Stop().Errors
			err = errors.Join(err, bench.CheckAnswers(s.Stop()))
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		err = site.Audit(ctx, s.tenants)
		s.report.Books = bench.Verdict(err)
		return err
	})
	return s.report, err
}

// ledgers creates cold tenants, which are audited at the end.
func (s *stage) ledgers(ctx context.Context, prefix string, n int, size int64) ([]*bench.Tenant, error) {
	if n < 1 || size < bench.SmallLedger {
		return nil, errors.New("a scenario needs at least one tenant, of at least 1 MB")
	}
	tenants, err := s.Ledgers(ctx, prefix, n, size)
	s.tenants = append(s.tenants, tenants...)
	return tenants, err
}

// open is ledgers for tenants that are open, on the given workers if there are any.
func (s *stage) open(ctx context.Context, prefix string, n int, size int64, workers ...string) ([]*bench.Tenant, error) {
	tenants, err := s.ledgers(ctx, prefix, n, size)
	if err == nil && len(workers) > 0 {
		err = s.Place(ctx, tenants, workers...)
	}
	if err == nil {
		err = s.Wake(ctx, tenants)
	}
	return tenants, err
}

func (s *stage) workers() (names []string) {
	for _, n := range s.Local.Role(api.RoleWorker) {
		names = append(names, n.Name)
	}
	return names
}

// begin starts the clock, and returns the driver for the load.
func (s *stage) begin(via bench.Via) (bench.Driver, error) {
	s.Generator = load.New(time.Now())
	return s.Driver(via)
}

// postToAny returns a request that posts to one of the tenants.
func postToAny(ctx context.Context, d bench.Driver, tenants []*bench.Tenant) load.Request {
	return func() load.Outcome { return d.Post(ctx, tenants[rand.IntN(len(tenants))]) }
}

// postUnevenly is postToAny with the usual share for a few hot tenants.
func postUnevenly(ctx context.Context, d bench.Driver, tenants []*bench.Tenant) load.Request {
	traffic := bench.Posting
	traffic.Tenants = len(tenants)
	return func() load.Outcome { return d.Post(ctx, tenants[traffic.Pick()]) }
}

// awaitRedundant gives up after a minute, which the figures then show.
func (s *stage) awaitRedundant(ctx context.Context) {
	start := time.Now()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		status, err := s.Admin.Status(ctx)
		if status.Redundant {
			break
		}
		if time.Since(start) > time.Minute {
			s.Log.Printf("still not redundant: %+v %v", status, err)
			break
		}
	}
}

// leases returns the sum of the tenants' lease numbers, which every takeover raises. A lease that began
// without a late standby is renewed at once to take that in, so it first waits until none lacks one.
func (s *stage) leases(ctx context.Context, tenants []*bench.Tenant) (sum float64, err error) {
	shown := make([]api.Tenant, len(tenants))
	polls := backoff.Policy{First: 50 * time.Millisecond, Last: time.Second, Budget: timing.Promise}
	for range polls.Tries(ctx) {
		err = bench.ForEach(ctx, len(tenants), func(ctx context.Context, i int) (err error) {
			shown[i], err = s.Admin.ShowTenant(ctx, tenants[i].Name)
			return err
		})
		uneven := slices.ContainsFunc(shown, func(t api.Tenant) bool { return len(t.Standbys) != len(shown[0].Standbys) })
		if err != nil || !uneven {
			break
		}
	}
	for _, t := range shown {
		sum += float64(t.Lease)
	}
	return sum, err
}

// waits stops the load, and summarizes some classes from one second up to another.
func (s *stage) waits(from, to int, classes ...string) bench.Waits {
	return bench.Summarize(s.Stop().Window(from, to, classes...))
}

// logSeconds stops the load, and logs each second of a class, to show when a figure went wrong.
func (s *stage) logSeconds(from, to int, class string) {
	var seconds []string
	for at := from; at < to; at++ {
		second := s.Stop().Window(at, at+1, class)
		seconds = append(seconds, fmt.Sprintf("%d/%.0f", second.Finished, bench.Summarize(second).P99))
	}
	s.Log.Printf("%s, answers/p99 ms by second: %s", class, strings.Join(seconds, " "))
}

func (s *stage) note(name string, value float64) {
	s.report.Figures = append(s.report.Figures, Figure{Name: name, Value: value})
}

func (s *stage) atMost(name string, value, limit float64) {
	s.report.Figures = append(s.report.Figures, Figure{name, value, fmt.Sprintf("≤ %g", limit), value > limit})
}

func (s *stage) atLeast(name string, value, limit float64) {
	s.report.Figures = append(s.report.Figures, Figure{name, value, fmt.Sprintf("≥ %g", limit), value < limit})
}

// noFailures stops the load, and notes how many requests of some classes, or of all, failed.
func (s *stage) noFailures(classes ...string) {
	s.atMost("failed requests", float64(s.waits(0, math.MaxInt, classes...).Failed), 0)
}

// withStorageDelay returns a lab in which every call to storage takes so much longer.
func withStorageDelay(lab bench.Lab, delay time.Duration) bench.Lab {
	lab.Cluster.WorkerArgs = append([]string{"--storage-delay", delay.String()}, lab.Cluster.WorkerArgs...)
	return lab
}
