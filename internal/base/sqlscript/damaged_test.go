package sqlscript_test

import (
	"errors"
	"strings"
	"testing"

	"paddock/internal/base/sqlscript"
	"paddock/internal/base/textfile"
)

func TestAScriptWithHalfACharacterGivesNoStatement(t *testing.T) {
	var last error
	for statement, err := range sqlscript.Read(strings.NewReader("\xff\xfe'\x00\x34\xd8'\x00;\x00\n\x00")) {
		if last = err; err == nil {
			t.Errorf("it gave %q", statement.Text)
		}
	}
	if !errors.Is(last, textfile.ErrDamaged) {
		t.Errorf("it ended with %v", last)
	}
}
