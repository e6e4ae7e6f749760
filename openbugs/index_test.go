//go:build long

package openbugs

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
)

const indexFile = "../journal/bugs/README.md"

var update = flag.Bool("update", false, "write "+indexFile+" anew")

var (
	areas = []string{
		"sql", "transactions", "migrations", "imports", "tenants", "backups", "replication",
		"storage", "cluster", "access", "overload", "clients", "operations", "tests",
	}
	severities = []string{"loss", "wrong", "leak", "outage", "refusal", "minor"} // the worst first
	heading    = regexp.MustCompile(`\A# (.+)\n\nStatus: (open|fixed)\b.*\nArea: (\w+)\nSeverity: (\w+)\n`)
)

// An entry is a bug's file in the journal.
type entry struct {
	name, title, area, severity string
	open                        bool
}

func journalEntries(t *testing.T) (entries []entry) {
	for _, file := range glob(t, "../journal/bugs/[a-z0-9]*.md") {
		m := heading.FindStringSubmatch(read(t, file))
		if m == nil || !slices.Contains(areas, m[3]) || !slices.Contains(severities, m[4]) {
			t.Errorf("%s must begin with a title, `Status: open` or `Status: fixed`, `Area:` one of %v, and `Severity:` one of %v", file, areas, severities)
			continue
		}
		entries = append(entries, entry{name: stem(file), title: m[1], open: m[2] == "open", area: m[3], severity: m[4]})
	}
	return entries
}

func TestTheIndexHasEveryBug(t *testing.T) {
	want := index(journalEntries(t))
	if *update {
		if err := os.WriteFile(indexFile, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, indexFile) != string(want) {
		t.Errorf("%s is out of date: go test -tags long ./openbugs -run Index -update", indexFile)
	}
}

const preface = `# Bugs

This index is generated from each file's first lines: ` + "`go test -tags long ./openbugs -run Index -update`" + `. Areas and severities are model-labelled.

A **loss** lost or altered data, and **wrong** gave a wrong answer. A **leak** showed or kept data, or granted access, when it shouldn't have.
An **outage** stopped or stalled service, a **refusal** failed valid input, and the rest are **minor**.

| Area | Loss | Wrong | Leak | Outage | Refusal | Minor | Of these, open |
|---|---|---|---|---|---|---|---|
`

func index(entries []entry) []byte {
	slices.SortStableFunc(entries, func(a, b entry) int {
		return cmp.Compare(slices.Index(severities, a.severity), slices.Index(severities, b.severity))
	})
	totals, lists := []byte(preface), []byte{}
	for _, area := range areas {
		lists = fmt.Appendf(lists, "\n## %s\n\n| Severity | Bug |\n|---|---|\n", area)
		count, open := map[string]int{}, 0
		for _, e := range entries {
			if e.area != area {
				continue
			}
			mark := ""
			if count[e.severity]++; e.open {
				mark, open = ", **open**", open+1
			}
			lists = fmt.Appendf(lists, "| %s%s | [%s](%s.md) |\n", e.severity, mark, e.title, e.name)
		}
		totals = fmt.Appendf(totals, "| [%s](#%[1]s) |", area)
		for _, severity := range severities {
			totals = fmt.Appendf(totals, " %d |", count[severity])
		}
		totals = fmt.Appendf(totals, " %d |\n", open)
	}
	return append(totals, lists...)
}
