package migrate

import (
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

const first, second = "INSERT INTO t VALUES (1);\n", "INSERT INTO t VALUES (2);\n"

// withTable returns a database with the table t, and a tool's.
func withTable(t *testing.T, table, rows string) *database {
	name, _, _ := strings.Cut(table, "(")
	return newDatabase(t, "CREATE TABLE t(n); CREATE TABLE "+table+"; INSERT INTO "+name+" VALUES "+rows)
}

// outcome returns the steps that have run, and then "held" if the tenant is held with a reason.
func (db *database) outcome() string {
	ran := db.value("SELECT group_concat(n, '') FROM t")
	if db.at.Held() == api.HeldUnclear && db.at.doubt != "" {
		return ran + "held"
	}
	return ran
}

func ofATemplate() (head lease.Head) {
	head.Manifest = pagefile.Manifest{Template: pagefile.Owner{Name: "ledger"}}.Bytes()
	return head
}

// wake does what a writer does for the tenant with that head.
func (db *database) wake(p *Plan, head lease.Head) {
	db.Helper()
	db.note(p.Look(db.Query, db.at, head))
	db.catchUp(p)
}

// A template, or a word from before there was a plan, says that a tenant has no step. Its tool's table may say otherwise.
func TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo(t *testing.T) {
	t.Parallel()
	early, _ := new(Plan).Imported("")
	none, _ := new(Plan).Imported(api.HasNone)
	for name, c := range map[string]struct {
		at   Progress
		head lease.Head
	}{
		"made with SQL": {}, "imported": {at: early}, "said to have none": {at: none}, "of a template": {head: ofATemplate()},
	} {
		for row, ran := range map[string]string{"('a.sql')": "2", "('edited.sql')": "2", "('b.sql')": "held"} {
			db, p := withTable(t, "gorp_migrations(id)", row), planOf("a", first, "b", second)
			db.at = c.at
			if db.wake(p, c.head); db.outcome() != "held" {
				t.Fatalf("%s, with %s: got %q", name, row, db.outcome())
			}
			p.Baseline.Has, p.Scope.Tenants = "a", []string{c.head.Tenant.String()}
			if db.wake(p, c.head); db.outcome() != ran {
				t.Errorf("%s, with %s and --has a: got %q", name, row, db.outcome())
			}
		}
	}
}

func TestACopyOfAToolsTemplateDoesNotSayThatItHasNone(t *testing.T) {
	t.Parallel()
	db := withTable(t, "gorp_migrations(id)", "('a.sql')")
	db.must(abc.RepairList(db.Query, abc.ForCopy(db.at, ofATemplate())))
	db.note(abc.Imported(""))
	db.waits(abc)
}

func TestACountThatAnEarlierReleaseTookFromAToolsTableStandsUnlessThatHasMore(t *testing.T) {
	t.Parallel()
	for rows, want := range map[string]string{"('a.sql')": "2", "('a.sql'), ('b.sql')": "held", "('a.sql'), ('edited.sql')": "held"} {
		db := withTable(t, "gorp_migrations(id)", rows)
		db.at = Progress{Standing: Standing{Level: 1, basis: byTools}}
		if db.catchUp(planOf("a", first, "b", second)); db.outcome() != want {
			t.Errorf("%s: got %q", rows, db.outcome())
		}
	}
}

func TestARowFromBeforeThePlanHoldsNobody(t *testing.T) {
	db := newDatabase(t, listing("V0__init", "V1.3__due"))
	if db.catchUp(planOf("V1.3__due", first, "V9__paid", second)); db.outcome() != "2" {
		t.Errorf("got %q", db.outcome())
	}
}

func TestAfterItsFirstStepAToolsRowOnlyHoldsATenant(t *testing.T) {
	p := planOf("own", first, "1_b", second)
	for has, want := range map[string]string{"1_b": "1", "own": "12"} {
		db := withTable(t, "gorp_migrations(id)", "('1_b.sql')")
		db.catchUp(&Plan{Steps: p.Steps[:1]})
		db.catchUp(p)
		if _, err := p.Release(db.at, ""); db.outcome() != "1held" || api.CodeOf(err) != api.Conflict {
			t.Fatalf("got %q, and its release %v", db.outcome(), err)
		}
		db.note(p.Release(db.at, has))
		db.catchUp(p)
		if got := db.outcome(); got != want {
			t.Errorf("after --has %s: got %q, want %q", has, got, want)
		}
	}
}

func TestAReleaseThatIsRunAgainDoesNotSpeakForALaterStep(t *testing.T) {
	p := planOf("own", first, "1_b", second)
	db := withTable(t, "gorp_migrations(id)", "('1_b.sql')")
	db.note(p.Release(db.at, api.HasNone))
	db.catchUp(&Plan{Steps: p.Steps[:1]})
	db.note(p.Release(db.at, api.HasNone)) // while it isn't held
	db.catchUp(p)
	if _, err := p.Release(db.at, api.HasNone); db.outcome() != "1held" || api.CodeOf(err) != api.Conflict {
		t.Fatalf("got %q, and its release %v", db.outcome(), err)
	}
}

func TestADoubtOutlastsTheTableThatCausedIt(t *testing.T) {
	db, p := withTable(t, "schema_migrations(version, dirty)", "(1, 1)"), planOf("1_a.up", first)
	db.wake(p, lease.Head{})
	db.must(db.Exec("DROP TABLE schema_migrations"))
	if db.wake(p, lease.Head{}); db.outcome() != "held" {
		t.Errorf("got %q", db.outcome())
	}
}

func TestOnlySoMuchOfAListIsRead(t *testing.T) {
	db := newDatabase(t, listing("a", strings.Repeat("x", 100_000))+
		"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 60000) INSERT INTO libsql_migrations SELECT 'z' || i, 0 FROM n")
	_, err := abc.Locate(func(sql string) ([][]any, error) {
		rows, err := db.Query(sql)
		if len(rows) > maxRows || slices.ContainsFunc(rows, func(row []any) bool { return len(row[0].(string)) > maxKey }) {
			t.Errorf("%s gave too much", sql)
		}
		return rows, err
	}, Progress{})
	db.must(err)
}
func TestAnExportIsHeldByTheRowsThatWouldHoldItsTenant(t *testing.T) {
	const third = "INSERT INTO t VALUES (3)"
	for name, c := range map[string]struct {
		table, rows string
		plan        *Plan
	}{
		"a row for its next step":   {"gorp_migrations(id)", "('1_b.sql')", planOf("own", first, "1_b", second, "2_c", third)},
		"numbers that start afresh": {"schema_migrations(version, dirty)", "(2, 0)", planOf("1_a.up", first, "2_b.up", second, "3_c.up", third)},
	} {
		for added := 1; added <= 2; added++ { // by the time of the export
			db, then := withTable(t, c.table, c.rows), &Plan{Steps: c.plan.Steps[:1]}
			db.catchUp(then)
			db.note(then.Release(db.at, api.HasNone))
			db.catchUp(then)
			then.Steps = c.plan.Steps[:added]
			db.catchUp(then)
			db.must(then.RepairList(db.Query, db.at))
			db.at = Progress{}
			db.catchUp(c.plan)
			if got := db.outcome(); got != "1held" {
				t.Errorf("%s, exported after %d: got %q, at %+v", name, added, got, db.at)
			}
		}
	}
}
