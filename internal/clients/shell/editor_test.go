package shell

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestTheEditorRunsOnlyWhatWasTyped(t *testing.T) {
	trigger := "CREATE TRIGGER x AFTER INSERT ON t BEGIN\rSELECT '" + strings.Repeat("x", maxTypedLine) + "';\rDELETE FROM t;\rEND;\r"
	for keys, want := range map[string][]string{
		"SELECT 'a\tb'\tAS c;\r":                                                                          {"SELECT 'a\tb'\tAS c;"},
		"SELECT 1;\rDELETE FROM t\rWHERE 1;" + ctrlC + "SELECT 2;\r":                                      {"SELECT 1;", "SELECT 2;"},
		pasteStart + "SELECT 'é~\r\n\tb\nc';" + pasteEnd + "\r":                                           {"SELECT 'é~\n\tb\nc';"},
		"SELECT '" + pasteStart + "caf\uFFFD" + pasteEnd + "';\rDELETE FROM t;\r" + ctrlC + "SELECT 2;\r": {"refused", "SELECT 2;"},
		pasteStart + "\uFEFFCREATE TRIGGER x BEGIN SELECT 1; END;\r" + pasteEnd:                           {"CREATE TRIGGER x BEGIN SELECT 1; END;"},
		pasteStart + "SELECT 1;\rSELECT 'a\fb';" + pasteEnd + "\r":                                        {"refused"},
		"SELECT 'open\r" + ctrlC + "SELECT 2;\r":                                                          {"SELECT 2;"},
		"DELETE FROM t" + strings.Repeat(" ", maxTypedLine) + "WHERE id = 1\r;\r":                         {"too long"},
		pasteStart + trigger + pasteEnd + "\r" + ctrlC + "SELECT 2;\r":                                    {"too long", "SELECT 2;"},
		trigger + ctrlC + "SELECT 2;\r":                                                                   {"too long", "SELECT 2;"},
	} {
		var got []string
		e := newEditor(iotest.OneByteReader(strings.NewReader(keys)), io.Discard)
		for {
			statements, err := e.readStatements()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				got = append(got, map[error]string{errLongLine: "too long", errBadPaste: "refused"}[err])
			}
			for _, s := range statements {
				got = append(got, s.Text)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%.60q gave %.60q, not %q", keys, got, want)
		}
	}
}
