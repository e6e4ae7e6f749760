//go:build long

package openbugs

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

const updateCommand = "go test -tags long ./openbugs -run Index -update"

var update = flag.Bool("update", false, "write the generated pages anew")

func checkGenerated(t *testing.T, file, want string) {
	t.Helper()
	if *update {
		if err := os.WriteFile(file, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, file) != want {
		t.Errorf("%s is out of date: %s", file, updateCommand)
	}
}

func TestTheIndexHasEveryBug(t *testing.T) {
	checkGenerated(t, "../journal/bugs/README.md", string(index(journalEntries(t))))
}

const preface = `# Bugs

This index is generated from each file's first lines: ` + "`" + updateCommand + "`" + `. Areas and severities are model-labelled.

A **loss** lost or altered data, and **wrong** gave a wrong answer. A **leak** showed or kept data, or granted access, when it shouldn't have.
An **outage** stopped or stalled service, a **refusal** failed valid input, and the rest are **minor**.
[The known issues](../../docs/known-issues.md) explain the marks of those that aren't fixed.

| Area | Loss | Wrong | Leak | Outage | Refusal | Minor | Of these, not fixed |
|---|---|---|---|---|---|---|---|
`

func index(entries []entry) []byte {
	totals, lists := []byte(preface), []byte{}
	for _, area := range areas {
		lists = fmt.Appendf(lists, "\n## %s\n\n| Severity | Bug |\n|---|---|\n", area)
		count, open := map[string]int{}, 0
		for _, e := range entries {
			if e.area != area {
				continue
			}
			mark := ""
			if count[e.severity]++; e.status != statusFixed {
				mark, open = ", **"+e.status+"**", open+1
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
