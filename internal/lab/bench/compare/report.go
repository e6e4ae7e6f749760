package compare

import (
	"fmt"
	"io"
	"slices"
)

var rows = []struct {
	title, format string
	figure        func(Run) float64
}{
	{"peak commits/s", "%.0f", func(r Run) float64 { return r.Peak.CommitsPerS }},
	{"CPU µs per commit at peak", "%.0f", func(r Run) float64 { return r.Peak.CPUMicroseconds }},
	{"highest rate with p99 within 10 ms", "%.0f", func(r Run) float64 { return r.Sustained }},
	{"one client, p50 ms", "%.2f", func(r Run) float64 { return r.OneClient.P50 }},
	{"at 5000/s, p50 ms", "%.2f", func(r Run) float64 { return r.FixedRate.P50 }},
	{"at 5000/s, p99 ms", "%.2f", func(r Run) float64 { return r.FixedRate.P99 }},
	{"one tenant, commits/s", "%.0f", func(r Run) float64 { return r.OneTenant.CommitsPerS }},
	{"soak at half of peak, p99.9 ms", "%.1f", func(r Run) float64 { return r.Soak.P999 }},
}

// bySystem groups the runs, in the order that the systems first appear.
func bySystem(runs []Run) (groups [][]Run) {
	for _, r := range runs {
		if i := slices.IndexFunc(groups, func(g []Run) bool { return g[0].System == r.System }); i >= 0 {
			groups[i] = append(groups[i], r)
		} else {
			groups = append(groups, []Run{r})
		}
	}
	return groups
}

func title(system string) string {
	if system == Postgres {
		return "PostgreSQL"
	}
	return "Paddock via " + system
}

// Print writes a table with tabs between its columns. Each cell has the median of the runs, their
// range, and the ratio of the median to the first system's.
func Print(w io.Writer, runs []Run) {
	groups := bySystem(runs)
	for _, group := range groups {
		fmt.Fprintf(w, "\t%s", title(group[0].System))
	}
	for _, row := range rows {
		if !slices.ContainsFunc(runs, func(r Run) bool { return row.figure(r) != 0 }) {
			continue
		}
		fmt.Fprintf(w, "\n%s", row.title)
		var base float64
		for i, group := range groups {
			var values []float64
			for _, r := range group {
				values = append(values, row.figure(r))
			}
			slices.Sort(values)
			median := (values[(len(values)-1)/2] + values[len(values)/2]) / 2
			fmt.Fprintf(w, "\t"+row.format, median)
			if len(values) > 1 {
				fmt.Fprintf(w, " ("+row.format+" to "+row.format+")", values[0], values[len(values)-1])
			}
			if i == 0 {
				base = median
			} else if base != 0 {
				fmt.Fprintf(w, " %.2fx", median/base)
			}
		}
	}
	fmt.Fprint(w, "\nbooks")
	for _, group := range groups {
		fmt.Fprintf(w, "\t%s", group[0].Books) // a run with any other verdict is an error
	}
	fmt.Fprintln(w)
}
