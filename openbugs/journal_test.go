//go:build long

package openbugs

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The statuses of an entry. Whatever isn't fixed has a case, and a row in the known issues.
const (
	statusOpen   = "open"
	statusFixed  = "fixed"
	statusLimit  = "limit"  // no server could prevent it
	statusDamage = "damage" // an earlier release did it, and it stays in the data
	statusClient = "client" // a client's own fault, which shows only once the operator has allowed that client
)

var (
	statuses = []string{statusOpen, statusFixed, statusLimit, statusDamage, statusClient}
	areas    = []string{
		"sql", "transactions", "migrations", "imports", "tenants", "backups", "replication",
		"storage", "cluster", "access", "overload", "clients", "operations", "tests",
	}
	severities = []string{"loss", "wrong", "leak", "outage", "refusal", "minor"} // the worst first
	heading    = regexp.MustCompile(`\A# (.+)\n\nStatus: (\w+)\b.*\nArea: (\w+)\nSeverity: (\w+)\n` +
		`(?:\n- Symptom: (.+)\n- Trigger: (.+)\n- Remedy: (.+)\n)?`)
)

// An entry is a bug's file in the journal.
type entry struct {
	name, title, status, area, severity string
	symptom, trigger, remedy            string
}

// journalEntries returns them all, the worst first.
func journalEntries(t *testing.T) (entries []entry) {
	for _, file := range glob(t, "../journal/bugs/[a-z0-9]*.md") {
		m := heading.FindStringSubmatch(read(t, file))
		switch {
		case m == nil || !slices.Contains(statuses, m[2]) || !slices.Contains(areas, m[3]) || !slices.Contains(severities, m[4]):
			t.Errorf("%s must begin with a title, `Status:` one of %v, `Area:` one of %v, and `Severity:` one of %v", file, statuses, areas, severities)
		case m[2] != statusFixed && m[5] == "":
			t.Errorf("%s isn't fixed, so it must go on with `- Symptom:`, `- Trigger:` and `- Remedy:`", file)
		default:
			entries = append(entries, entry{stem(file), m[1], m[2], m[3], m[4], m[5], m[6], m[7]})
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int {
		return cmp.Compare(slices.Index(severities, a.severity), slices.Index(severities, b.severity))
	})
	return entries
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
