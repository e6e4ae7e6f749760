//go:build long

package openbugs

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestTheTableTheCasesAndTheJournalAgree(t *testing.T) {
	var tested []string
	for _, b := range open {
		tested = append(tested, b.name)
	}
	all := slices.AppendSeq(slices.Clone(tested), maps.Keys(untested))

	var cases []string
	for _, file := range glob(t, "cases/[a-z]*.py") {
		cases = append(cases, strings.ReplaceAll(stem(file), "_", "-"))
	}
	compare(t, tested, cases, "a case")

	var journal []string
	for _, e := range journalEntries(t) {
		if e.status != statusFixed {
			journal = append(journal, e.name)
		}
	}
	compare(t, all, journal, "an entry in the journal that isn't fixed")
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

func TestEachClientsFaultIsOnItsPage(t *testing.T) {
	var pages string
	for _, file := range glob(t, "../docs/applications/clients/*.md") {
		pages += read(t, file)
	}
	for _, e := range journalEntries(t) {
		if e.status == statusClient && !strings.Contains(pages, "/"+e.name+".md") {
			t.Errorf("no client's page in the manual lists %s", e.name)
		}
	}
}
