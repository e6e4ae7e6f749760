//go:build long

package openbugs

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var issueLine = regexp.MustCompile(`(?m)^\| \[.*?\]\(journal/bugs/([^)]+)\.md\)( †)?`)

func TestTheTableTheKnownIssuesAndTheJournalAgree(t *testing.T) {
	var tested []string
	for _, b := range open {
		tested = append(tested, b.name)
	}
	withoutCase := slices.Collect(maps.Keys(untested))
	all := slices.Concat(tested, withoutCase)

	var cases []string
	for _, file := range glob(t, "cases/[a-z]*.py") {
		cases = append(cases, strings.ReplaceAll(stem(file), "_", "-"))
	}
	compare(t, tested, cases, "a case")

	var journal []string
	for _, e := range journalEntries(t) {
		if e.open {
			journal = append(journal, e.name)
		}
	}
	compare(t, all, journal, "`Status: open` in the journal")

	var listed, marked []string
	for _, line := range issueLine.FindAllStringSubmatch(read(t, "../README.md"), -1) {
		if listed = append(listed, line[1]); line[2] != "" {
			marked = append(marked, line[1])
		}
	}
	compare(t, all, listed, "a line in the known issues")
	compare(t, withoutCase, marked, "the known issues' mark for no test")
}

func compare(t *testing.T, table, found []string, what string) {
	t.Helper()
	for _, name := range table {
		if !slices.Contains(found, name) {
			t.Errorf("%s is in the table, and lacks %s", name, what)
		}
	}
	for _, name := range found {
		if !slices.Contains(table, name) {
			t.Errorf("%s has %s, and the table doesn't agree", name, what)
		}
	}
}

func glob(t *testing.T, pattern string) []string {
	files, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func stem(file string) string { return strings.TrimSuffix(filepath.Base(file), filepath.Ext(file)) }

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
