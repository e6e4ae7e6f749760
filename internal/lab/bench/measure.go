package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// A Traffic says which tenants postings go to.
type Traffic struct {
	Tenants  int
	Hot      int     // the first so many tenants are hot
	HotShare float64 // of all postings
}

// Posting is the usual traffic of the posting.
var Posting = Traffic{Tenants: 8000, Hot: 8, HotShare: 0.3}

// Pick returns the number of the tenant that gets the next posting.
func (t Traffic) Pick() int {
	if t.Hot >= t.Tenants {
		return rand.IntN(t.Tenants)
	}
	if t.Hot > 0 && rand.Float64() < t.HotShare {
		return rand.IntN(t.Hot)
	}
	return t.Hot + rand.IntN(t.Tenants-t.Hot)
}

// A Load says how hard to push, and for how long.
type Load struct {
	Traffic
	Rate     float64 // postings a second in an open loop, or 0 for a closed one
	Clients  int     // in a closed loop
	Warmup   time.Duration
	Duration time.Duration
}

// Validate reports a load that makes no sense.
func (l Load) Validate() error {
	switch {
	case l.Tenants < 1:
		return errors.New("--tenants must be at least 1")
	case l.Hot < 0 || l.HotShare < 0 || l.HotShare > 1:
		return errors.New("--hot can't be negative, and --hot-share must be from 0 to 1")
	case l.Rate < 0 || l.Rate == 0 && l.Clients < 1:
		return errors.New("give a positive --rate for an open loop, or --clients for a closed one")
	case l.Duration < time.Second || l.Warmup < 0:
		return errors.New("--duration must be at least 1s, and --warmup can't be negative")
	}
	return nil
}

// A System is a cluster's tenants, ready to take postings.
type System struct {
	Post  func(ctx context.Context, tenant int) load.Outcome
	CPU   func(context.Context) (time.Duration, error) // used so far, by all its processes
	Audit func(context.Context) error
}

// Waits summarizes requests' waits, in milliseconds.
type Waits struct {
	Succeeded int64   `json:"succeeded"`
	Failed    int64   `json:"failed"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"` // failures included
}

// WaitsHeader names the columns of [Waits.Columns].
const WaitsHeader = "answered\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms"

// Columns returns the waits with tabs between them.
func (w Waits) Columns() string {
	return fmt.Sprintf("%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f", w.Succeeded, w.Failed, w.P50, w.P99, w.P999, w.Max)
}

func (w Waits) String() string {
	return fmt.Sprintf("answered=%d failed=%d p50_ms=%.2f p99_ms=%.2f max_ms=%.2f", w.Succeeded, w.Failed, w.P50, w.P99, w.Max)
}

// MS returns d in milliseconds.
func MS(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Summarize returns the waits of a window of a recording.
func Summarize(s load.Second) Waits {
	h := s.Succeeded
	return Waits{h.Count(), s.Failed.Count(), MS(h.Quantile(0.5)), MS(h.Quantile(0.99)), MS(h.Quantile(0.999)), MS(s.Longest())}
}

// Figures are the result of one measurement.
type Figures struct {
	CommitsPerS     float64 `json:"commits_per_s"`
	CPUMicroseconds float64 `json:"cpu_us_per_commit"`
	Waits
	Errors map[string]load.Errors `json:"errors,omitempty"` // those of the warm-up too
}

// String returns the figures as they begin the last line of `paddock bench`, which scripts parse.
// It must never change.
func (f Figures) String() string {
	return fmt.Sprintf("commits/s=%.0f p50_ms=%.2f p99_ms=%.2f max_ms=%.2f cpu_us_per_commit=%.1f errors=%d",
		f.CommitsPerS, f.P50, f.P99, f.Max, f.CPUMicroseconds, f.Failed)
}

// Measure puts the load on the system, and reports on the time after the warm-up.
func Measure(ctx context.Context, system System, l Load) (Figures, error) {
	g := load.New(time.Now())
	defer g.Stop()
	request := func() load.Outcome { return system.Post(ctx, l.Pick()) }
	if l.Rate > 0 {
		g.Open("post", l.Rate, request)
	} else {
		g.Closed("post", l.Clients, request)
	}
	from := Seconds(l.Warmup)
	to := from + Seconds(l.Duration)
	var cpu [2]time.Duration
	for i, second := range []int{from, to} {
		var err error
		g.Await(ctx, second)
		if cpu[i], err = system.CPU(ctx); err != nil {
			return Figures{}, err
		}
	}
	recording := g.Stop()
	window := recording.Window(from, to)
	return Figures{
		CommitsPerS:     float64(window.Finished) / float64(to-from),
		CPUMicroseconds: float64((cpu[1] - cpu[0]).Microseconds()) / float64(max(window.Finished, 1)),
		Waits:           Summarize(window),
		Errors:          recording.Errors,
	}, errors.Join(ctx.Err(), CheckAnswers(recording))
}

// Seconds returns d in whole seconds, rounded up.
func Seconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

// CheckAnswers fails if any answer in the recording was wrong.
func CheckAnswers(r *load.Recording) error {
	if wrong, ok := r.Errors[string(WrongAnswer)]; ok {
		return fmt.Errorf("%d answers were wrong, such as %s", wrong.Count, wrong.Example)
	}
	return nil
}

// PrintErrors prints a line for each kind of failure.
func PrintErrors(w io.Writer, errs map[string]load.Errors) {
	for _, code := range slices.Sorted(maps.Keys(errs)) {
		fmt.Fprintf(w, "%d failed with %s, such as: %s\n", errs[code].Count, code, errs[code].Example)
	}
}

// Verdict returns the word for an audit's result.
func Verdict(audit error) string {
	switch {
	case audit == nil:
		return "ok"
	case errors.Is(audit, ledger.ErrWrong):
		return "wrong"
	}
	return "unchecked"
}
