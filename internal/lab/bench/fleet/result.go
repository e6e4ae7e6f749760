package fleet

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

const (
	resultVersion = 1
	sampleEvery   = 10 // seconds
)

// A Result is what one shard measured, or several after a merge.
type Result struct {
	Version   int               `json:"version"`
	Shards    []int             `json:"shards"`
	Of        int               `json:"of"`
	Start     time.Time         `json:"start"`
	Seconds   int               `json:"seconds"`
	LateS     float64           `json:"late_s"`  // how long after Start a shard was ready
	Workers   map[string]string `json:"workers"` // their names, by URL
	CPU       []CPUSample       `json:"cpu"`
	Own       []OwnSample       `json:"own,omitempty"` // only of the application's traffic
	Books     string            `json:"books"`
	Recording *load.Recording   `json:"recording"`
}

// A CPUSample is the processor time that all nodes used between two seconds of the run.
type CPUSample struct {
	From    int     `json:"from"`
	To      int     `json:"to"`
	Seconds float64 `json:"cpu_seconds"`
}

// Own is what a shard knows of itself: its requests that were answered, and CPU in seconds.
type Own struct {
	Requests  int64   `json:"requests"`
	Proxies   float64 `json:"proxies_cpu_seconds"`
	Generator float64 `json:"generator_cpu_seconds"`
}

// An OwnSample is what one shard added between two seconds of the run.
type OwnSample struct {
	From int `json:"from"`
	To   int `json:"to"`
	Own
}

func newResult(ctx context.Context, site *bench.Site, shard Shard, d time.Duration) (Result, error) {
	r := Result{
		Version: resultVersion, Shards: []int{shard.Index}, Of: shard.Count,
		Seconds: bench.Seconds(d), Workers: map[string]string{}, Books: "unchecked",
	}
	return r, bench.Persist(ctx, func() error {
		nodes, err := site.Admin.Nodes(ctx)
		for _, n := range nodes {
			if n.URL != "" {
				r.Workers[n.URL] = n.Name
			}
		}
		return err
	})
}

// begin returns a generator that starts at start, or now if that is zero.
func (r *Result) begin(site *bench.Site, start time.Time) *load.Generator {
	r.Start = start
	if start.IsZero() {
		r.Start = time.Now()
	} else if late := time.Since(start); late > 0 {
		r.LateS = late.Seconds()
		site.Log.Printf("ready %.0f s after the start: give the next run a later --start", r.LateS)
	}
	site.Log.Printf("running from %s for %d s", r.Start.Format(time.TimeOnly), r.Seconds)
	return load.New(r.Start)
}

// finish stops the generator and audits the books. It saves the result before that too, in case it never ends.
func (r *Result) finish(g *load.Generator, save func(Result) error, audit func() error) (Result, error) {
	r.Recording = g.Stop()
	if err := save(*r); err != nil {
		return *r, err
	}
	err := errors.Join(bench.CheckAnswers(r.Recording), audit())
	r.Books = bench.Verdict(err)
	return *r, errors.Join(err, save(*r))
}

// watch returns when the run is over. Meanwhile it logs how it goes, and samples what own returns, if that is set. The
// first shard also samples the nodes' CPU.
func (r *Result) watch(ctx context.Context, g *load.Generator, site *bench.Site, own func() Own) {
	var before Own
	used, last := map[string]float64{}, 0 // by node, so that one that dies or restarts spoils nothing
	for second := g.Second(); ; second = min(second+sampleEvery, r.Seconds) {
		g.Await(ctx, second)
		if second > last {
			site.Log.Printf("second %d: %s", second, bench.Summarize(g.Window(last, second)))
		}
		if own != nil {
			now := own()
			if second > last && before != (Own{}) {
				r.Own = append(r.Own, OwnSample{last, second, Own{now.Requests - before.Requests, now.Proxies - before.Proxies, now.Generator - before.Generator}})
			}
			before = now
		}
		if r.Shards[0] == 0 {
			sample := CPUSample{From: last, To: second}
			limited, cancel := context.WithTimeout(ctx, 5*time.Second)
			nodes, _ := site.Admin.Nodes(limited) // the next sample makes up for a missed one
			cancel()
			for _, n := range nodes {
				if before := used[n.Name]; before > 0 && n.CPUSeconds > before {
					sample.Seconds += n.CPUSeconds - before
				}
				if n.CPUSeconds > 0 {
					used[n.Name] = n.CPUSeconds
				}
			}
			if sample.Seconds > 0 {
				r.CPU = append(r.CPU, sample)
			}
		}
		last = second
		if second >= r.Seconds || ctx.Err() != nil {
			return
		}
	}
}

// WriteFile saves the result as JSON, compressed with gzip.
func (r Result) WriteFile(path string) error {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(compressed).Encode(r), compressed.Close(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func readFile(path string) (r Result, err error) {
	file, err := os.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&r)
	}
	switch {
	case err != nil:
		return r, fmt.Errorf("%s is not a result of `paddock bench fleet run`: %w", path, err)
	case r.Version != resultVersion || r.Recording == nil || r.Workers == nil:
		return r, fmt.Errorf("%s has format version %d, and this release reads %d", path, r.Version, resultVersion)
	}
	return r, nil
}

// Merge reads the results of one run's shards, and adds them up.
func Merge(paths []string) (sum Result, err error) {
	seen := map[int]bool{}
	for i, path := range paths {
		r, err := readFile(path)
		if err != nil {
			return sum, err
		}
		for _, shard := range r.Shards {
			if seen[shard] {
				return sum, fmt.Errorf("%s repeats shard %d", path, shard)
			}
			seen[shard] = true
		}
		if i == 0 {
			sum = r
			continue
		}
		if !r.Start.Equal(sum.Start) || r.Of != sum.Of {
			return sum, fmt.Errorf("%s and %s are from different runs: all shards need the same --start", paths[0], path)
		}
		sum.add(r)
	}
	return sum, nil
}

func (r *Result) add(other Result) {
	r.Shards, r.CPU = append(r.Shards, other.Shards...), append(r.CPU, other.CPU...)
	r.Own = append(r.Own, other.Own...)
	r.LateS = max(r.LateS, other.LateS)
	r.Books = max(r.Books, other.Books) // the verdicts sort from best to worst
	maps.Copy(r.Workers, other.Workers)
	r.Recording.Merge(other.Recording)
}
