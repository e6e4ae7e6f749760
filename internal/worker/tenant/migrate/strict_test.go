package migrate

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/level"
)

func TestNoNewMigrationPassesForADump(t *testing.T) {
	before := level.Own
	level.Own = level.NewTracker(before.Range)
	t.Cleanup(func() { level.Own = before })
	const view = `CREATE VIEW v AS SELECT "a" FROM t;`
	p := new(Plan)
	for _, opening := range []string{`PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;`, `PRAGMA defer_foreign_keys=TRUE;`} {
		if err := p.add(api.Migration{Name: "dump", SQL: opening + view}); api.CodeOf(err) != api.Conflict {
			t.Fatalf("during an upgrade, %s gave %v", opening, err)
		}
	}
	if err := p.add(api.Migration{Name: "plain", SQL: `PRAGMA foreign_keys=OFF; BEGIN;` + view}); err != nil || p.Steps[0].Strict {
		t.Fatalf("got %+v, %v", p.Steps, err)
	}
	level.Saw(level.Third)
	if err := p.add(api.Migration{Name: "dump", SQL: `PRAGMA defer_foreign_keys=TRUE;` + view}); err != nil || !p.Steps[1].Strict {
		t.Fatalf("got %+v, %v", p.Steps, err)
	}
	if p.Steps[0].amend(view); !p.Steps[0].Strict {
		t.Error("an amendment keeps the earlier rule")
	}
}
