package compare

import (
	"fmt"
	"io"
	"slices"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
)

// Print writes a table for each load, with tabs between its columns. Each cell has the median of a system's
// runs, their range, and the ratio of the median to the first system's.
func Print(w io.Writer, runs []app.Report) {
	var systems []string
	for _, r := range runs {
		if !slices.Contains(systems, r.System) {
			systems = append(systems, r.System)
		}
	}
	for load, first := range runs[0].Loads {
		bySystem, all := map[string][]app.Figures{}, []app.Figures{}
		for _, r := range runs {
			bySystem[r.System], all = append(bySystem[r.System], r.Loads[load]), append(all, r.Loads[load])
		}
		fmt.Fprint(w, first.Load)
		for _, system := range systems {
			fmt.Fprintf(w, "\t%s", system)
		}
		for _, row := range app.Rows(all) {
			fmt.Fprintf(w, "\n%s", row.Title)
			base := printCell(w, row, bySystem[systems[0]])
			for _, system := range systems[1:] {
				if median := printCell(w, row, bySystem[system]); base != 0 && median != 0 {
					fmt.Fprintf(w, " %.2fx", median/base)
				}
			}
		}
		fmt.Fprint(w, "\n\n")
		for _, f := range all {
			bench.PrintErrors(w, f.Errors)
		}
	}
	if slices.ContainsFunc(runs, func(r app.Report) bool { return r.Simulated }) {
		fmt.Fprintln(w, app.SimulatedNote)
	}
	fmt.Fprintf(w, "books=%s\n", runs[0].Books) // a run with any other verdict is an error
}

func printCell(w io.Writer, row app.Row, runs []app.Figures) (median float64) {
	var values []float64
	for _, f := range runs {
		values = append(values, row.Of(f))
	}
	slices.Sort(values)
	least, most := values[0], values[len(values)-1]
	median = (values[(len(values)-1)/2] + values[len(values)/2]) / 2
	fmt.Fprintf(w, "\t"+row.Format, median)
	if least != most {
		fmt.Fprintf(w, " ("+row.Format+" to "+row.Format+")", least, most)
	}
	return median
}
