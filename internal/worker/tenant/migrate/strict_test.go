package migrate

import (
	"testing"

	"paddock/api"
)

func TestNoNewSQLPassesForADump(t *testing.T) {
	p := planOf("old", first)
	if err := p.add(api.Migration{Name: "dump", SQL: "PRAGMA defer_foreign_keys=TRUE;"}); err != nil || !p.Steps[1].Strict {
		t.Fatalf("got %+v, %v", p.Steps, err)
	}
	if p.amend(0, second, 0); !p.Steps[0].Strict {
		t.Error("an amendment keeps the earlier rule")
	}
}
