package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

const durationsFile = ".ci/durations.txt"

// briefSeconds is what a test with no recorded duration is taken to need. Shorter ones aren't recorded.
const briefSeconds = 1

// durations has the seconds that tests take, by [program.key]. They decide only how soon a run ends.
type durations map[string]float64

func readDurations(path string) (durations, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d := durations{}
	for line := range strings.Lines(string(text)) {
		seconds, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		if d[key], err = strconv.ParseFloat(seconds, 64); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return d, nil
}

// update returns the durations of these results. After a run of only some tests, it keeps the others'.
func (d durations) update(results []result) durations {
	updated := durations{}
	if *only != "" {
		maps.Copy(updated, d)
	}
	for _, r := range results {
		for name, o := range r.outcomes {
			updated[r.key(name)] = o.seconds
		}
	}
	return updated
}

func (d durations) write(path string) error {
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(d)) {
		if d[key] > briefSeconds {
			text = fmt.Appendf(text, "%.0f %s\n", d[key], key)
		}
	}
	return os.WriteFile(path, text, 0o644)
}
