package shell

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

func TestTheEditorRunsOnlyWhatWasTyped(t *testing.T) {
	for keys, want := range map[string][]string{
		"SELECT 'a\tb'\tAS c;\r":                                                  {"SELECT 'a\tb'\tAS c;"},
		"SELECT 1;\rDELETE FROM t\rWHERE 1;" + ctrlC + "SELECT 2;\r":              {"SELECT 1;", "SELECT 2;"},
		"SELECT 'open\r" + ctrlC + "SELECT 2;\r":                                  {"SELECT 2;"},
		"DELETE FROM t" + strings.Repeat(" ", maxTypedLine) + "WHERE id = 1\r;\r": {"too long"},
	} {
		var got []string
		e := newEditor(strings.NewReader(keys), io.Discard)
		for {
			statements, err := e.readStatements()
			if errors.Is(err, errLongLine) {
				got = append(got, "too long")
			} else if err != nil {
				break
			}
			for _, s := range statements {
				got = append(got, s.text)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%.60q gave %.60q, not %q", keys, got, want)
		}
	}
}
