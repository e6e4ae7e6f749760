//go:build long

package openbugs

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const knownPreface = `# Known issues

Each row links to its entry in the journal, and has [a test that shows it](../CONTRIBUTING.md#open-bugs), unless it is marked †. [The journal](../journal/leads) also has suspicions that nobody has shown.

<!-- This page is generated from journal/bugs: ` + updateCommand + ` -->
`

// sections are those of the page. One with no rows is left out.
var sections = []struct {
	status     string
	severities []string
	head       string
}{
	{statusOpen, []string{"loss"}, "Open bugs that lose or alter data"},
	{statusOpen, []string{"wrong"}, "Open bugs that give wrong answers"},
	{statusOpen, []string{"leak"}, "Open bugs of access"},
	{statusOpen, []string{"outage"}, "Open bugs that stop or stall service"},
	{statusOpen, []string{"refusal", "minor"}, "Other open bugs"},
	{statusLimit, severities, "Limits\n\nNo server could prevent these, and most can lose data or give wrong answers. " +
		"[The guarantees](guarantees.md#when-data-can-be-lost) state them too."},
	{statusDamage, severities, "Damage from earlier releases\n\nThis release no longer does these, but your data may have them."},
	{statusClient, severities, "Faults of clients that Paddock refuses\n\nYou can meet these only after `paddock clients allow`."},
}

func TestTheIndexOfKnownIssuesIsCurrent(t *testing.T) {
	entries := journalEntries(t)
	checkGenerated(t, "../docs/known-issues.md", knownIssues(entries))

	part := regexp.MustCompile(`(?s)(<!-- known issues -->\n).*?(<!-- end -->)`)
	checkGenerated(t, "../README.md", part.ReplaceAllString(read(t, "../README.md"), "${1}"+summary(entries)+"${2}"))
}

func choose(entries []entry, status string, severities ...string) []entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e entry) bool {
		return e.status != status || !slices.Contains(severities, e.severity)
	})
}

func knownIssues(entries []entry) string {
	page := []byte(knownPreface)
	for _, s := range sections {
		for i, e := range choose(entries, s.status, s.severities...) {
			if i == 0 {
				page = fmt.Appendf(page, "\n## %s\n\n| What you see | What sets it off | What to do |\n|---|---|---|\n", s.head)
			}
			mark := ""
			if untested[e.name] != "" {
				mark = " †"
			}
			page = fmt.Appendf(page, "| [%s](../journal/bugs/%s.md)%s | %s | %s |\n", e.symptom, e.name, mark, e.trigger, e.remedy)
		}
	}
	return strings.ReplaceAll(string(page), "](../../docs/", "](")
}

// summary counts the known issues, and names each open bug that loses data.
func summary(entries []entry) string {
	open := func(severities ...string) int { return len(choose(entries, statusOpen, severities...)) }
	all := func(status string) int { return len(choose(entries, status, severities...)) }
	text := fmt.Appendf(nil, "| Open bugs that lose data | Give wrong answers | Concern access | Stop or stall service | Others |\n"+
		"|---|---|---|---|---|\n| %d | %d | %d | %d | %d |\n\n", open("loss"), open("wrong"), open("leak"), open("outage"), open("refusal", "minor"))
	for _, e := range choose(entries, statusOpen, "loss") {
		text = fmt.Appendf(text, "Data can be lost: [%s](journal/bugs/%s.md).\n\n", e.symptom, e.name)
	}
	return string(fmt.Appendf(text, "[The known issues](docs/known-issues.md) list those. They also list other cases, most of which can lose data or give a wrong answer: "+
		"%d limits that no server could avoid, %d kinds of damage from earlier releases, and %d faults of clients that Paddock refuses by default.\n",
		all(statusLimit), all(statusDamage), all(statusClient)))
}
