package migrate

import (
	"testing"

	"paddock/api"
)

func TestAnotherGroupsListCountsForNothing(t *testing.T) {
	t.Parallel()
	in := func(group string, steps int) *Plan { return &Plan{Group: group, Steps: abc.Steps[:steps]} }
	for _, from := range []string{"", "g", "h"} {
		for _, to := range []string{"", "g"} {
			for has, ran := range map[string]string{api.HasNone: "ababc", "a": "abbc", "c": "ab"} {
				db, target := newDatabase(t, ""), in(to, 3)
				db.catchUp(in(from, 2))
				db.must(in(from, 2).RepairList(db.Query, db.at))
				if refused := CheckOrigin(db.Query, GroupName(to)) != nil; refused != (from != to) {
					t.Errorf("from %q to %q: refused is %v", from, to, refused)
				}
				db.at = Progress{} // as from a template
				db.catchUp(target)
				if from == to {
					ran = "abc"
				} else {
					if db.at.Level != 0 || db.at.Held() != api.HeldUnclear {
						t.Fatalf("from %q to %q it is at %+v", from, to, db.at)
					}
					db.note(target.Release(db.at, has))
					db.catchUp(target)
				}
				if got := db.value("SELECT group_concat(n, '') FROM t"); got != ran || db.at.Level != 3 || CheckOrigin(db.Query, to) != nil {
					t.Errorf("from %q to %q, with %s: it ran %q, want %q, and lists %s", from, to, has, got, ran, db.value("SELECT group_concat(name) FROM "+listTable))
				}
			}
		}
	}
}

func TestACopyOfAHeldTenantDoesNotPassOffAnotherGroupsRows(t *testing.T) {
	t.Parallel()
	db, p := newDatabase(t, listing("a", "b")), &Plan{Group: "g", Steps: abc.Steps}
	db.catchUp(p)
	db.must(p.RepairList(db.Query, db.at))
	db.note(p.Imported(""))
	if db.catchUp(p); db.at.Level != 0 || db.at.Held() == "" {
		t.Errorf("it is at %+v", db.at)
	}
}

func TestAnotherGroupsListHoldsNobodyWhoseMigrationsWereNamed(t *testing.T) {
	t.Parallel()
	db, early := newDatabase(t, listing("a", "b")), &Plan{Group: "g", Steps: abc.Steps[:1]}
	db.note(early.Imported("a"))
	db.catchUp(early)
	db.catchUp(&Plan{Group: "g", Steps: abc.Steps})
	if got := db.value("SELECT group_concat(n, '') FROM t"); got != "bc" {
		t.Errorf("it ran %q, and is at %+v", got, db.at)
	}
}
