package health

import (
	"strings"
	"testing"
)

func TestEvidence(t *testing.T) {
	for _, c := range []struct {
		what, rounds string // y for a round in which others were answered
		isolated     bool
	}{
		{"a hiccup", "yy", false},
		{"only this worker lacks storage", "yyy", true},
		{"storage is slow for all", strings.Repeat("yn", 50), false},
		{"storage has just come back for others", strings.Repeat("n", 50) + "yyyyyy", false},
		{"it came back long ago for them", strings.Repeat("n", 50) + "yyyyyyy", true},
		{"a few witnesses are isolated too", strings.Repeat("y", 50) + "nnnnn", true},
		{"storage has since gone down for all", strings.Repeat("y", 50) + "nnnnnnnn", false},
	} {
		table := New("self", nil)
		for _, answer := range c.rounds {
			table.Witnessed(answer == 'y')
		}
		if table.Has(Isolated) != c.isolated {
			t.Errorf("%s: isolated is %v", c.what, table.Has(Isolated))
		}
	}
}
