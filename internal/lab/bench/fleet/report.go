package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/load"
)

var commitClasses = []string{"crowd", "hot", "post", "wake", app.Commits, app.Transactions}

// A Fault is something that was done to the cluster during a run.
type Fault struct {
	Name    string   `json:"name"`
	At      int      `json:"at"` // a second of the run, or a Unix time
	Seconds int      `json:"seconds"`
	Workers []string `json:"workers"` // patterns for those that it hit
}

// ParseFault reads NAME:AT:SECONDS:WORKER,WORKER. The workers may be left out.
func ParseFault(text string) (f Fault, err error) {
	parts := append(strings.SplitN(text, ":", 4), "", "", "")
	at, badAt := strconv.ParseFloat(parts[1], 64)
	f = Fault{Name: parts[0], At: int(at), Workers: strings.Split(parts[3], ",")}
	if f.Seconds, err = strconv.Atoi(parts[2]); errors.Join(badAt, err) != nil {
		return f, fmt.Errorf("%q is not a fault: write it like kill:120:30:worker-7,host3-*", text)
	}
	return f, nil
}

// A Report is the figures of a run.
type Report struct {
	bench.Figures                        // of all commits
	Classes       map[string]bench.Waits `json:"classes"`
	Cores         float64                `json:"cores"` // in use, over all nodes and the shards' own proxies
	App           AppReport              `json:"app,omitzero"`
	Faults        []FaultReport          `json:"faults,omitempty"`
	Timeline      []Moment               `json:"timeline,omitempty"`
	Shards        int                    `json:"shards"`
	Of            int                    `json:"of"`
	LateS         float64                `json:"late_s"`
	Books         string                 `json:"books"`
}

// An AppReport says what a request of the application's traffic took, in microseconds of CPU.
type AppReport struct {
	RequestsPerS float64 `json:"requests_per_s"`
	CPU          float64 `json:"cpu_us_per_request"` // the proxies' included
	ProxyCPU     float64 `json:"proxy_cpu_us_per_request"`
	GeneratorCPU float64 `json:"generator_cpu_us_per_request"`
}

// A FaultReport sets the requests whose writer or entry a fault hit against all the others.
// Affected holds only those that failed or took 20 ms or more.
type FaultReport struct {
	Fault
	Affected bench.Waits `json:"affected"`
	Others   bench.Waits `json:"others"`
}

// A Moment is one stretch of the run, with the writer whose tenant waited longest in it.
type Moment struct {
	Second int `json:"second"`
	bench.Waits
	Slowest string `json:"slowest_writer"`
}

// A View says what to report on.
type View struct {
	From, To int // seconds of the run; a To of 0 means its end
	Every    int // seconds in a line of the timeline; 0 for none
	Faults   []Fault
}

// Report works out the figures.
func (r Result) Report(v View) Report {
	from, to := v.From, min(cmp.Or(v.To, r.Seconds), r.Seconds)
	commits := r.Recording.Window(from, to, commitClasses...)
	report := Report{Classes: map[string]bench.Waits{}, Shards: len(r.Shards), Of: r.Of, LateS: r.LateS, Books: r.Books}
	report.Waits, report.Errors = bench.Summarize(commits), r.Recording.Errors
	report.CommitsPerS = float64(commits.Finished) / float64(max(to-from, 1))
	requests, proxies, generators := r.ownRates(from, to)
	report.Cores = r.cores(from, to) + proxies
	if requests > 0 {
		report.App = AppReport{requests, 1e6 * report.Cores / requests, 1e6 * proxies / requests, 1e6 * generators / requests}
	}
	report.CPUMicroseconds = 1e6 * report.Cores / max(report.CommitsPerS, 1)
	for class := range r.Recording.Classes {
		report.Classes[class] = bench.Summarize(r.Recording.Window(from, to, class))
	}
	for _, f := range v.Faults {
		report.Faults = append(report.Faults, r.reportFault(f))
	}
	for second := from; v.Every > 0 && second < to; second += v.Every {
		window := r.Recording.Window(second, min(second+v.Every, to))
		report.Timeline = append(report.Timeline, Moment{second, bench.Summarize(window), slowestWriter(window)})
	}
	return report
}

func (r Result) cores(from, to int) float64 {
	var used, elapsed float64
	for _, sample := range r.CPU {
		if sample.To > from && sample.From < to {
			used, elapsed = used+sample.Seconds, elapsed+float64(sample.To-sample.From)
		}
	}
	return used / max(elapsed, 1)
}

// ownRates returns the requests a second of all shards together, and the cores that their proxies and they used.
func (r Result) ownRates(from, to int) (requests, proxies, generators float64) {
	for _, sample := range r.Own {
		if overlap := min(sample.To, to) - max(sample.From, from); overlap > 0 {
			weight := float64(overlap) / float64((sample.To-sample.From)*(to-from))
			requests, proxies, generators = requests+weight*float64(sample.Requests), proxies+weight*sample.Proxies, generators+weight*sample.Generator
		}
	}
	return requests, proxies, generators
}

func (r Result) reportFault(f Fault) FaultReport {
	if start := int(r.Start.Unix()); f.At >= start {
		f.At -= start
	}
	// Requests that were due just before the fault may be caught by it too.
	affected, others := r.Recording.Window(f.At-1, f.At+f.Seconds).Split(func(node string) bool {
		return slices.ContainsFunc(f.Workers, func(pattern string) bool {
			matched, _ := path.Match(pattern, cmp.Or(r.Workers[node], node))
			return matched
		})
	})
	return FaultReport{f, bench.Summarize(affected), bench.Summarize(others)}
}

func slowestWriter(window load.Second) (writer string) {
	for nodes, part := range window.Blame {
		if part.Longest() == window.Longest() {
			writer, _, _ = strings.Cut(nodes, " ")
		}
	}
	return writer
}

// Print writes the report, with tabs between columns. Its last line is like that of `paddock bench`.
func (r Report) Print(w io.Writer) {
	if len(r.Timeline) > 0 {
		fmt.Fprintf(w, "second\t%s\tslowest writer\n", bench.WaitsHeader)
		for _, m := range r.Timeline {
			fmt.Fprintf(w, "%d\t%s\t%s\n", m.Second, m.Columns(), m.Slowest)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "requests\t%s\n", bench.WaitsHeader)
	for _, class := range slices.Sorted(maps.Keys(r.Classes)) {
		fmt.Fprintf(w, "%s\t%s\n", class, r.Classes[class].Columns())
	}
	for _, f := range r.Faults {
		fmt.Fprintf(w, "%s at %d s: affected and slow\t%s\n", f.Name, f.At, f.Affected.Columns())
		fmt.Fprintf(w, "%s at %d s: all others\t%s\n", f.Name, f.At, f.Others.Columns())
	}
	fmt.Fprintln(w)
	bench.PrintErrors(w, r.Errors)
	if r.LateS > 0 {
		fmt.Fprintf(w, "A shard began %.0f s late.\n", r.LateS)
	}
	if a := r.App; a.RequestsPerS > 0 {
		fmt.Fprintf(w, "%.0f requests a second took %.0f µs of CPU each, of which the proxies %.0f. The generators took another %.0f.\n",
			a.RequestsPerS, a.CPU, a.ProxyCPU, a.GeneratorCPU)
	}
	fmt.Fprintf(w, "%d of %d shards. All nodes used %.1f cores.\n%s books=%s\n", r.Shards, r.Of, r.Cores, r.Figures, r.Books)
}
