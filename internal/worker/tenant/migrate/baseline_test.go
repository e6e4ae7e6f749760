package migrate

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

func TestADatabaseFromElsewhereTakesTheFirstStepOnlyIfItIsKnownToLackIt(t *testing.T) {
	const atlas = "atlas_schema_revisions(version, description, applied, total)"
	baselines := []api.Baseline{{Hold: true}, {Has: api.HasNone}, {Has: "1_a"}, {Has: "2_b"}}
	for name, c := range map[string]struct {
		table, rows string
		ran         [4]string // under each of the baselines
		marked      bool      // only an import is in doubt
	}{
		"no list":              {"fees(n)", "(7)", [4]string{"held", "12", "2", ""}, true},
		"an unknown list":      {"d1_migrations(name)", "('1_a.sql')", [4]string{"held", "12", "2", ""}, false},
		"a list that is clear": {atlas, "('1','a',1,1)", [4]string{"held", "held", "2", "held"}, false},
		"a tool's baseline":    {atlas, "('2','b',0,0)", [4]string{"held", "held", "held", ""}, false},
		"an unfinished step":   {atlas, "('1','a',1,2)", [4]string{"held", "held", "held", "held"}, false},
		"a list of no step":    {"libsql_migrations(name, applied_at)", "('(before 1_a)', 0)", [4]string{"12", "12", "12", "12"}, false},
		"a list in doubt":      {"libsql_migrations(name, applied_at)", "('(perhaps more)', 0)", [4]string{"held", "held", "held", "held"}, false},
	} {
		for i, baseline := range baselines {
			for _, imported := range []bool{true, false} {
				db, p, want := withTable(t, c.table, c.rows), digested(planOf("1_a", first, "2_b", second)), c.ran[i]
				if imported {
					db.note(new(Plan).Imported(""))
					db.catchUp(p) // so the baseline comes late
				} else if c.marked {
					want = "12"
				}
				if p.Baseline = baseline; !c.marked && baseline.Has != "" {
					p.Scope.Tenants = []string{lease.Head{}.Tenant.String()}
				}
				db.note(p.Look(db.Query, db.at, lease.Head{}))
				if db.catchUp(p); db.outcome() != want {
					t.Errorf("%s, imported %v, %+v: got %q, want %q", name, imported, baseline, db.outcome(), want)
				}
			}
		}
	}
}

func TestABaselineSpeaksForNoTenantThatHasBeenSpokenFor(t *testing.T) {
	p := planOf("1_a", first, "2_b", second)
	p.Baseline.Has = "2_b"
	early, _ := new(Plan).Imported("")
	stated, _ := new(Plan).Imported(api.HasNone)
	late, _ := p.Imported("")
	var templated lease.Head
	templated.Manifest = pagefile.Manifest{Template: pagefile.Owner{Name: "ledger"}}.Bytes()
	for name, c := range map[string]struct {
		at   Progress
		head lease.Head
	}{
		"an import with --has none": {at: stated},
		"a later import":            {at: late},
		"an import's past":          {at: p.Rewound(early, 0, api.HeldRestore)},
		"a template's tenant":       {head: templated},
	} {
		if at, err := p.Look(withTable(t, "d1_migrations(name)", "('x')").Query, c.at, c.head); err != nil || at.Level != 0 {
			t.Errorf("%s: got %+v, %v", name, at, err)
		}
	}
}

func TestAColdTenantsCopyDoesNotDenyWhatABaselineSays(t *testing.T) {
	db, p := withTable(t, "d1_migrations(name)", "('1_a.sql')"), planOf("1_a", first)
	p.Baseline.Has = "1_a"
	db.must(p.RepairList(db.Query, db.at))
	db.note(p.Imported(""))
	if db.catchUp(p); db.at.Held() == "" {
		t.Errorf("got %+v", db.at)
	}
}

func TestAnImportersWordIsObeyedOrRefused(t *testing.T) {
	for _, sql := range []string{listing("a", "b"), "CREATE TABLE gorp_migrations(id); INSERT INTO gorp_migrations VALUES ('a.sql'), ('b.sql')"} {
		for has, want := range map[string]api.Code{api.HasNone: api.Conflict, "a": api.Conflict, "b": "", "c": ""} {
			if err := abc.CheckHas(newDatabase(t, sql).Query, has); api.CodeOf(err) != want {
				t.Errorf("%s, with --has %s: got %v", sql, has, err)
			}
		}
	}
	if err := new(Plan).CheckHas(newDatabase(t, listing("a")).Query, api.HasNone); api.CodeOf(err) != api.Conflict {
		t.Errorf("before any migration: got %v", err)
	}
	if _, err := abc.Release(afterSteps(2).OfCopy(), "a"); api.CodeOf(err) != api.Conflict {
		t.Errorf("the release of a copy that counts more: got %v", err)
	}
}

func TestAWriterHoldsAToolsTenantThatNobodyHasSpokenFor(t *testing.T) {
	for _, baseline := range []api.Baseline{{}, {Has: api.HasNone}, {Has: "2_b"}} {
		db, p := withTable(t, "d1_migrations(name)", "('1_a.sql')"), planOf("1_a", first, "2_b", second)
		p.Baseline = baseline
		db.note(p.Look(db.Query, db.at, lease.Head{}))
		if db.catchUp(p); db.outcome() != "held" {
			t.Errorf("%+v: got %q", baseline, db.outcome())
		}
	}
}

func TestAPlanOfAnEarlierReleaseDoubtsTablesOnceItsFirstStepMayRunTwice(t *testing.T) {
	amended, blind := planOf("a", "CREATE TABLE t(n)", "b", second), planOf("a", first, "b", second)
	amended.amend(0, first, 0)
	blind.Scope.Blind = true
	for _, p := range []*Plan{amended, blind} {
		db := newDatabase(t, "CREATE TABLE t(n)")
		db.at = db.at.Pinned(noRows)
		for _, c := range [][2]string{{"", "held"}, {api.HasNone, "12"}} {
			p.Baseline.Has = c[0]
			db.note(p.Look(db.Query, db.at, lease.Head{}))
			if db.catchUp(p); db.outcome() != c[1] {
				t.Errorf("%+v, with --has %q: got %q", p.Scope, c[0], db.outcome())
			}
		}
	}
}

func TestAnyPlanOfAnEarlierReleaseDoubtsTables(t *testing.T) {
	for _, c := range []struct {
		has, ran string
	}{{"", "held"}, {api.HasNone, "12"}} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "b", second)
		p.Baseline.Has, db.at = c.has, db.at.Pinned(noRows)
		if db.wake(p, lease.Head{}); db.outcome() != c.ran {
			t.Errorf("%+v: got %q", c, db.outcome())
		}
	}
}

func TestABaselineDoesNotSpeakForALaterDump(t *testing.T) {
	t.Parallel()
	for name, scope := range map[string]Scope{"fees": {Wary: true}, "d1_migrations": {Kind: `with the table "d1_migrations"`}} {
		for _, c := range []struct{ atTheDump, ran string }{{api.HasNone, "held"}, {"", "12"}} {
			db, p := withTable(t, name+"(name)", "('x')"), planOf("a", first, "b", second)
			p.Steps[0].Paused, p.Baseline.Has, p.Scope = true, c.atTheDump, scope
			db.note(p.Loaded(db.at.Pinned(noRows)), nil)
			db.wake(p, lease.Head{})
			p.Steps[0].Paused, p.Baseline.Has = false, api.HasNone
			if db.wake(p, lease.Head{}); db.outcome() != c.ran {
				t.Errorf("%s, %+v: got %q", name, c, db.outcome())
			} else if c.ran == "held" {
				db.note(p.Release(db.at, "a"))
				if db.wake(p, lease.Head{}); db.outcome() != "2" {
					t.Errorf("%s, after its own --has: got %q", name, db.outcome())
				}
			}
		}
	}
}
