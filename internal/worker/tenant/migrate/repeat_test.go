package migrate

import (
	"strings"
	"testing"

	"paddock/internal/base/lease"
)

func TestAFirstStepIsTrustedOnlyIfItFailsTheSecondTime(t *testing.T) {
	for _, steps := range [][2]string{
		{"CREATE TABLE u(n)", second},
		{"-- due dates\nALTER TABLE t ADD COLUMN due", "SELECT 1"},
		{"CREATE TABLE IF NOT EXISTS t(n); CREATE UNIQUE INDEX i ON t(n)", second},
		{"CREATE TABLE IF NOT EXISTS u(n)", second},
		{"UPDATE t SET n = n * 100", second},
		{"DROP TABLE IF EXISTS u; CREATE TABLE u(n)", second},
		{"CREATE TABLE u(n); INSERT INTO u SELECT n * 100 FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t", second},
		{"CREATE TABLE u(n)", "ALTER TABLE u RENAME TO v"},
	} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", steps[0], "b", steps[1])
		db.catchUp(p)
		if err := db.Exec(steps[0]); p.mayRepeat() != (err == nil) {
			t.Errorf("%q: mayRepeat is %v, and a second run gives %v", steps, p.mayRepeat(), err)
		}
	}
}

func TestAnAmendmentThatLetsTheFirstStepRepeatHoldsTenantsWithTables(t *testing.T) {
	atTheThirdLevel(t)
	db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", "CREATE TABLE t(n)", "b", second)
	db.must(p.amend("a", "CREATE TABLE IF NOT EXISTS t(n)"))
	db.note(p.Look(db.Query, db.at, lease.Head{}))
	if db.catchUp(p); db.outcome() != "held" {
		t.Errorf("got %q", db.outcome())
	}
}

func TestARisingLevelHoldsNoTenantBeforeAStepThatCannotRepeat(t *testing.T) {
	atTheThirdLevel(t)
	db, p := withTable(t, "invoice_changelog(n)", "(1)"), planOf("a", "CREATE TABLE due(n);"+first)
	db.note(p.Look(db.Query, db.at, lease.Head{}))
	if db.catchUp(p); db.outcome() != "1" {
		t.Errorf("got %q", db.outcome())
	}
}

func TestWhichTablesPutATenantInDoubtOfAStepThatMayRepeat(t *testing.T) {
	atTheThirdLevel(t)
	for sql, doubted := range map[string]bool{
		"CREATE TABLE IF NOT EXISTS main.`T` (n)":                        true,
		"DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1":             true,
		"CREATE TABLE IF NOT EXISTS notes(t)":                            false,
		"UPDATE t SET n = n * 100":                                       false,
		"ALTER TABLE t RENAME TO was; CREATE TABLE t(n); DROP TABLE was": false,
	} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", sql)
		p.Scope.Blind = true
		for pin, want := range map[uint64]bool{noRows: doubted, 0: true} {
			if at, err := p.Look(db.Query, db.at.Pinned(pin), lease.Head{}); err != nil || (at.Held() != "") != want {
				t.Errorf("%s, with the pin %d: got %+v, %v", sql, pin, at, err)
			}
		}
	}
}

func TestAFirstStepThatDoesNothingHidesNoDoubt(t *testing.T) {
	atTheThirdLevel(t)
	withdrawn, idle := planOf("a", "CREATE TABLE t(n)", "b", second), planOf("a", "PRAGMA foreign_keys = ON", "b", "CREATE TABLE IF NOT EXISTS t(n);"+second)
	idle.Scope.Blind = idle.mayRepeat()
	for _, p := range []*Plan{withdrawn, idle} {
		db := newDatabase(t, "CREATE TABLE t(n)")
		db.must(withdrawn.amend("a", ""))
		db.note(p.Look(db.Query, db.at.Pinned(noRows), lease.Head{}))
		if db.catchUp(p); db.outcome() != "held" {
			t.Errorf("after %q: got %q", p.Steps[0].SQL, db.outcome())
		}
	}
}

func TestAnUnmarkedImportIsKnownByItsFloats(t *testing.T) {
	atTheThirdLevel(t)
	db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", "UPDATE t SET n = n * 100")
	p.Scope.Blind = true
	short := func(sql string) ([][]any, error) {
		return db.Query(strings.ReplaceAll(sql, "0.1 + 0.2", "printf('%.15g', 0.1 + 0.2)"))
	}
	if at, err := p.Look(short, db.at.Pinned(noRows), lease.Head{}); err != nil || at.Held() == "" {
		t.Errorf("got %+v, %v", at, err)
	}
}
