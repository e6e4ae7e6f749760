package migrate

import (
	"slices"
	"testing"
	"time"
)

func TestATagsListIgnoresTheClockAndWhatBecameOfThePlanLater(t *testing.T) {
	made := time.Unix(1e9, 0)
	then := &Plan{Steps: []Step{{Digest: 7}}}
	then.Steps[0].Name, then.Steps[0].SQL = "1", "CREATE TABLE t(n)"
	later := &Plan{Steps: slices.Concat(then.Steps, then.Steps)}
	later.Steps[0].Version, later.Steps[0].Rollback, later.Steps[0].Since = 9, 11, made.Add(time.Hour)
	later.Steps[1].Name, later.Steps[1].Added = "2", made.Add(time.Hour)
	var lists []string
	var recipes []uint64
	for _, p := range []*Plan{then, later} {
		db := newDatabase(t, "SELECT 1")
		db.catchUp(then)
		db.must(db.Exec("DELETE FROM " + listTable))
		db.must(p.ForTag(made).RepairList(db.Query, db.at))
		lists = append(lists, db.value("SELECT group_concat(name || ' ' || applied_at) FROM "+listTable))
		recipes = append(recipes, p.ForTag(made).Recipe(db.at), p.ForTag(made.Add(time.Hour)).Recipe(db.at))
	}
	if want := "(version of 1 00000007) 1970-01-01 00:00:00,1 1970-01-01 00:00:00"; lists[0] != want || lists[1] != want {
		t.Errorf("the lists are %q", lists)
	}
	if recipes[0] != recipes[1] || recipes[0] != recipes[2] || recipes[0] == recipes[3] {
		t.Errorf("only the last recipe should differ: %x", recipes)
	}
}
