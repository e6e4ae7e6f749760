package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// A result is what became of a shard.
type result struct {
	shard
	outcomes  map[string]*outcome // for each of its tests
	stray     string              // output that belongs to none of them
	err       error               // of the process
	took, cpu time.Duration
	written   int64 // bytes, to the one disk that all shards share
}

// An outcome is what became of a test, with its subtests.
type outcome struct {
	verdict string // pass, skip or fail; empty if it never ended
	seconds float64
	log     strings.Builder
	resumed time.Time
}

func (o *outcome) failed() bool { return o.verdict != "pass" && o.verdict != "skip" }

// An event is a line from test2json.
type event struct {
	Time                 time.Time
	Action, Test, Output string
}

func judge(s shard, events string, err error) result {
	r := result{shard: s, outcomes: map[string]*outcome{}, err: err}
	for _, test := range s.tests {
		r.outcomes[test] = &outcome{}
	}
	for line := range strings.Lines(events) {
		var e event
		if json.Unmarshal([]byte(line), &e) != nil {
			e.Output = line
		}
		test, _, isSubtest := strings.Cut(e.Test, "/")
		switch o := r.outcomes[test]; {
		case o == nil:
			r.stray += e.Output
		case e.Action == "output" && !strings.HasPrefix(e.Output, "=== "):
			o.log.WriteString(e.Output)
		case isSubtest && e.Action != "fail":
		case e.Action == "run" || e.Action == "cont":
			o.resumed = e.Time
		case e.Action == "pass" || e.Action == "skip" || e.Action == "fail":
			o.verdict, o.seconds = e.Action, e.Time.Sub(o.resumed).Seconds()
		}
	}
	return r
}

// interrupt forgets the tests that an interruption cut short or kept from starting, which would bury the real failures.
func (r *result) interrupt() {
	r.err = nil
	r.tests = slices.DeleteFunc(slices.Clone(r.tests), func(test string) bool { return r.outcomes[test].verdict == "" })
}

func (r result) failures() []string {
	return slices.DeleteFunc(slices.Clone(r.tests), func(test string) bool { return !r.outcomes[test].failed() })
}

func (r result) ok() bool { return r.err == nil && len(r.failures()) == 0 }

func (r result) String() string {
	verdict := "ok"
	if !r.ok() {
		verdict = "FAIL"
	}
	line := fmt.Sprintf("%-4s %4.0f s %4.0f CPU-s %5d MiB  %s", verdict, r.took.Seconds(), r.cpu.Seconds(), r.written>>20, r.key(r.tests[0]))
	if len(r.tests) > 1 {
		line += fmt.Sprintf(" and %d more", len(r.tests)-1)
	}
	lines := []string{line}
	if r.suite.verbose && r.ok() {
		for _, test := range r.tests {
			lines = append(lines, strings.TrimSpace(r.outcomes[test].log.String()))
		}
	}
	return strings.Join(lines, "\n")
}

// summarize prints the causes of all failures and the totals. Its error names what failed.
func summarize(w io.Writer, results []result, took time.Duration) error {
	var failed []string
	count := map[string]int{}
	for _, r := range results {
		for _, o := range r.outcomes {
			count[o.verdict]++
		}
		if r.ok() {
			continue
		}
		fmt.Fprintf(w, "\n=== %s\n", r)
		for _, test := range r.failures() {
			fmt.Fprint(w, r.outcomes[test].log.String())
			failed = append(failed, r.key(test))
		}
		if len(r.failures()) == 0 { // as after a data race outside any test
			failed = append(failed, r.key("outside its tests"))
		}
		fmt.Fprintf(w, "%s%v\n", r.stray, r.err)
	}
	fmt.Fprintf(w, "\nbuilt and tested in %.0f s\n%d passed, %d failed, %d skipped\n", took.Seconds(), count["pass"], len(failed), count["skip"])
	if len(failed) > 0 {
		return errors.New("these failed, or never ended:\n" + strings.Join(failed, "\n"))
	}
	return nil
}
