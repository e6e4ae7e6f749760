package migrate

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
)

const drizzle = "__drizzle_migrations(hash)"

func hashRow(text string) string { return fmt.Sprintf("('%x')", sha256.Sum256([]byte(text))) }

// The tenant has no pin yet, as when release 0.5.0 last wrote it.
func TestAToolsVersionOfAnAmendedStepHoldsItsTenant(t *testing.T) {
	t.Parallel()
	const applied = "-- +goose Up\n" + second
	for table, row := range map[string]string{drizzle: hashRow(applied), "goose_db_version(id, version_id, is_applied)": "(1,2,1)"} {
		db, p := withTable(t, table, row), planOf("1_a", first, "2_b", applied)
		db.at = afterSteps(1)
		p.amend(1, second, 0)
		p.amend(1, second+second, 0)
		p, err := ReadPlan(encode(p))
		db.must(err)
		if db.catchUp(p); db.outcome() != "held" {
			t.Errorf("%s: got %q, at %+v", table, db.outcome(), db.at)
		}
	}
}

func TestAToolsNewRowThatMatchesNoStepHoldsItsTenantOnce(t *testing.T) {
	t.Parallel()
	const third, fourth = "INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)"
	p := planOf("0001_a", first, "0002_b", second, "0003_c", third, "0004_d", fourth)
	upTo := func(steps int) *Plan { return &Plan{Steps: p.Steps[:steps]} }
	for name, start := range map[string]func(*database){
		"declared": func(db *database) { db.note(upTo(1).Imported("0001_a")) },
		"released": func(db *database) {
			db.wake(upTo(1), lease.Head{})
			db.note(upTo(1).Release(db.at, "0001_a"))
		},
		"counted by 0.5.0":  func(db *database) { db.at = Progress{Standing: Standing{Level: 1, basis: byTools}} },
		"migrated by 0.5.0": func(db *database) { db.at = afterSteps(1) },
	} {
		for _, copied := range []bool{false, true} {
			for has, ran := range map[int]string{1: "", 2: "2"} { // when the tool goes on
				db := withTable(t, drizzle, hashRow("from before the plan")+", "+hashRow(first))
				start(db)
				db.catchUp(upTo(has))
				db.must(db.Exec("INSERT INTO __drizzle_migrations VALUES " + hashRow(p.Steps[has].SQL+" -- before an edit")))
				if db.catchUp(upTo(has)); copied {
					db.must(upTo(has).RepairList(db.Query, db.at))
					db.note(upTo(has).Imported(""))
					db.catchUp(upTo(has))
				}
				if db.catchUp(p); db.outcome() != ran+"held" {
					t.Errorf("%s, copied %v, with %d steps: got %q, at %+v", name, copied, has, db.outcome(), db.at)
					continue
				}
				db.note(p.Release(db.at, p.Steps[has].Name))
				if db.catchUp(p); db.outcome() != map[int]string{1: "34", 2: "24"}[has] {
					t.Errorf("%s, copied %v, with %d steps and a release: got %q, at %+v", name, copied, has, db.outcome(), db.at)
				}
			}
		}
	}
}

func TestRowsThatOverrunThePlanNeedAWordForThatVeryTenant(t *testing.T) {
	t.Parallel()
	p := planOf("0000_a", first, "0001_b", second)
	p.Baseline = api.Baseline{Has: "0000_a"}
	imported, _ := new(Plan).Imported("")
	for name, content := range map[string]string{"under the group's --has": "SELECT 1", "an earlier release's export": "DROP TABLE t;" + listing("0000_a")} {
		db := withTable(t, drizzle, hashRow(first)+", "+hashRow(second+"-- before an edit"))
		db.must(db.Exec(content))
		db.at = imported
		if db.catchUp(p); db.outcome() != "held" {
			t.Errorf("%s: got %q, at %+v", name, db.outcome(), db.at)
		}
	}
}

func TestAHasOverrulesAToolsTableOnlyAsItWasThen(t *testing.T) {
	const (
		golang = "CREATE TABLE schema_migrations AS SELECT 2 version, 1 dirty"
		gorp   = "CREATE TABLE gorp_migrations AS SELECT '0_old.sql' id"
	)
	for name, c := range map[string]struct{ has, before, after, ran string }{
		"the tool runs the step":    {"1_a.up", gorp, "INSERT INTO gorp_migrations VALUES ('2_b.up.sql')", "held"},
		"under another name":        {"1_a.up", gorp, "INSERT INTO gorp_migrations VALUES ('2_renamed.sql')", "held"},
		"the first, likewise":       {api.HasNone, gorp, "INSERT INTO gorp_migrations VALUES ('1_renamed.sql')", "held"},
		"it ends what it had begun": {"1_a.up", golang, "UPDATE schema_migrations SET dirty = 0", "held"},
		"it had no table":           {"1_a.up", "", golang, "held"},
		"it does nothing":           {"1_a.up", golang, "", "2"},
		"its table is dropped":      {"1_a.up", golang, "DROP TABLE schema_migrations", "2"},
		"its row is corrected":      {"1_a.up", golang, "UPDATE schema_migrations SET version = 1, dirty = 0", "2"},
	} {
		for wait, keepBack := range map[string]func(*Step){
			"paused":         func(s *Step) { s.Paused = true },
			"not rolled out": func(s *Step) { s.Only = &api.Audience{Tenants: []string{"other"}} },
		} {
			db, p, waiting := newDatabase(t, "CREATE TABLE t(n);"+c.before), planOf("1_a.up", first, "2_b.up", second), planOf("1_a.up", first, "2_b.up", second)
			db.note(p.Imported(c.has))
			keepBack(&waiting.Steps[db.at.Level])
			db.note(waiting.Look(db.Query, db.at, lease.Head{}))
			db.must(db.Exec(c.after))
			if db.wake(p, lease.Head{}); db.outcome() != c.ran {
				t.Errorf("%s, %s: got %q", name, wait, db.outcome())
			} else if c.ran == "held" {
				db.note(p.Release(db.at, "1_a.up"))
				if db.wake(p, lease.Head{}); db.outcome() != "2" {
					t.Errorf("%s, %s, after a new --has: got %q", name, wait, db.outcome())
				}
			}
		}
	}
}
