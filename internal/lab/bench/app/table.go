package app

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"paddock/internal/lab/bench"
)

// A Row is one line of a table of figures.
type Row struct {
	Title, Format string
	Of            func(Figures) float64
}

// Rows returns the lines that say something about any of the figures.
func Rows(all []Figures) []Row {
	rows := []Row{
		{"commits/s", "%.0f", func(f Figures) float64 { return f.CommitsPerS }},
		{"reads/s", "%.0f", func(f Figures) float64 { return f.ReadsPerS }},
		{"requests/s", "%.0f", func(f Figures) float64 { return f.RequestsPerS }},
	}
	waits := func(title, class string, of func(Figures) bench.Waits) {
		rows = append(rows,
			Row{title + ", p50 ms", "%.2f", func(f Figures) float64 { return of(f).P50 }},
			Row{title + ", p99 ms", "%.2f", func(f Figures) float64 { return of(f).P99 }},
			Row{title + ", p99 of the median 10 s", "%.2f", func(f Figures) float64 { return f.Steadiness[class].Median }},
			Row{title + ", p99 of the worst 10 s", "%.2f", func(f Figures) float64 { return f.Steadiness[class].Worst }},
			Row{title + ", p99.9 ms", "%.2f", func(f Figures) float64 { return of(f).P999 }},
			Row{title + ", longest ms", "%.2f", func(f Figures) float64 { return of(f).Max }})
	}
	waits("reads", Reads, func(f Figures) bench.Waits { return f.Reads })
	waits("one-request commits", Commits, func(f Figures) bench.Waits { return f.Commits })
	waits("ORM transactions", Transactions, func(f Figures) bench.Waits { return f.Transactions })
	rows = append(rows,
		Row{"  of whose requests a borrower answered", "%.2f", func(f Figures) float64 { return f.BorrowedPerTransaction }},
		Row{"conflicts", "%.0f", func(f Figures) float64 { return float64(f.Conflicts) }},
		Row{"CPU µs a commit, with its reads", "%.0f", func(f Figures) float64 { return f.CPUPerCommit }},
		Row{"CPU µs a request", "%.1f", func(f Figures) float64 { return f.CPUPerRequest }})
	roles := map[string]float64{}
	for _, f := range all {
		maps.Copy(roles, f.CPUByRole)
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		rows = append(rows, Row{"  of which " + role, "%.1f", func(f Figures) float64 { return f.CPUByRole[role] }})
	}
	rows = append(rows,
		Row{"cores in use", "%.1f", func(f Figures) float64 { return f.Cores }},
		Row{"bytes stored for a commit", "%.0f", func(f Figures) float64 { return f.StoredPerCommit }},
		Row{"bytes between zones for a commit, with its reads", "%.0f", func(f Figures) float64 { return f.CarriedPerCommit }},
		Row{"the client's own CPU µs a request", "%.1f", func(f Figures) float64 { return f.ClientCPU }},
		Row{"the relay's CPU µs a request", "%.1f", func(f Figures) float64 { return f.RelayCPU }})
	waits("round trip between zones", "", func(f Figures) bench.Waits { return f.RoundTrip })
	rows = slices.DeleteFunc(rows, func(r Row) bool {
		return !slices.ContainsFunc(all, func(f Figures) bool { return r.Of(f) != 0 })
	})
	return append(rows, Row{"failed", "%.0f", func(f Figures) float64 { return float64(f.Reads.Failed + f.Commits.Failed + f.Transactions.Failed) }})
}

// Print writes a table with a column for each load, and tabs between them.
func (r Report) Print(w io.Writer) {
	for _, f := range r.Loads {
		fmt.Fprintf(w, "\t%s", f.Load)
	}
	for _, row := range Rows(r.Loads) {
		fmt.Fprintf(w, "\n%s", row.Title)
		for _, f := range r.Loads {
			fmt.Fprintf(w, "\t"+row.Format, row.Of(f))
		}
	}
	fmt.Fprintln(w)
	for _, f := range r.Loads {
		bench.PrintErrors(w, f.Errors)
	}
	if r.Simulated {
		fmt.Fprintln(w, SimulatedNote)
	}
	fmt.Fprintf(w, "books=%s\n", r.Books)
}

// SimulatedNote goes with the figures of a [Report] that is so.
const SimulatedNote = "Paddock's nodes shared this machine, and were declared to be on machines of their own."
