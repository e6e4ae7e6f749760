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
