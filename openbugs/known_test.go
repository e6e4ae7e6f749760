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
	{statusLimit, severities, "Limits\n\nEach entry says why Paddock doesn't prevent it, and most can lose data or give wrong answers. " +
		"[The guarantees](guarantees.md#when-data-can-be-lost) state them too."},
	{statusDamage, severities, "Damage from earlier releases\n\nThis release no longer does these, but your data may have them."},
	{statusClient, severities, "Faults of clients that Paddock refuses\n\nYou can meet these only after `paddock clients allow`."},
}

func TestTheIndexOfKnownIssuesIsCurrent(t *testing.T) {
	entries := journalEntries(t)
	checkGenerated(t, "../docs/known-issues.md", knownIssues(entries))

	part := regexp.MustCompile(`(?s)(<!-- known issues -->\n).*?(<!-- end -->)`)
	checkGenerated(t, "../README.md", part.ReplaceAllString(read(t, "../README.md"), "${1}"+summary(entries, waysToLoseData(t))+"${2}"))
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

// waysToLoseData counts the cases in the guarantees' table, which include the limits.
func waysToLoseData(t *testing.T) int {
	_, section, _ := strings.Cut(read(t, "../docs/guarantees.md"), "## When data can be lost")
	section, _, _ = strings.Cut(section, "\n## ")
	return strings.Count(section, "\n| ") - 1 // the head
}

// summary counts the known issues, and names each open bug that loses data.
func summary(entries []entry, ways int) string {
	open := func(severities ...string) int { return len(choose(entries, statusOpen, severities...)) }
	all := func(status string) int { return len(choose(entries, status, severities...)) }
	text := fmt.Appendf(nil, "| What is known | Cases |\n|---|---|\n"+
		"| Open bugs that lose data | %d |\n| Open bugs that give wrong answers | %d |\n"+
		"| [Other ways to lose data or get a wrong answer](docs/guarantees.md#when-data-can-be-lost), such as two lost disks or a resend with no key | %d |\n"+
		"| Kinds of damage from earlier releases that no upgrade mends | %d |\n| Faults of clients that Paddock refuses by default | %d |\n"+
		"| Open bugs of access | %d |\n| Open bugs that stop or stall service | %d |\n| Other open bugs | %d |\n\n",
		open("loss"), open("wrong"), ways, all(statusDamage), all(statusClient), open("leak"), open("outage"), open("refusal", "minor"))
	for i, e := range choose(entries, statusOpen, "loss") {
		if i == 0 {
			text = append(text, "These open bugs lose or alter data:\n\n"...)
		}
		text = fmt.Appendf(text, "- [%s](journal/bugs/%s.md).\n", e.title, e.name)
	}
	return string(text) + "\n[The known issues](docs/known-issues.md) describe the bugs, and [the advisories](docs/advisories.md) find what earlier releases may have damaged.\n"
}
