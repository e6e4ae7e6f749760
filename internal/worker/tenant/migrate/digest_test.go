package migrate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"paddock/api"
)

// added is [planOf] with the digests of level 4.
func added(steps ...string) *Plan {
	p := planOf(steps...)
	for i, s := range p.Steps {
		p.Steps[i].Digest = versionOf(s.Name, s.SQL)
	}
	return p
}

func TestALostStepThatComesBackWithOtherSQLHoldsItsTakers(t *testing.T) {
	t.Parallel()
	const other, third = "INSERT INTO t VALUES (9)", "INSERT INTO t VALUES (3)"
	lost, early := added("a", first, "b", second), added("a", first, "b", second)
	early.Steps[1].Digest = 0 // as before level 4
	for name, c := range map[string]struct {
		lost, then *Plan
		held       bool
	}{
		"the same SQL":          {lost, added("a", first, "b", strings.ReplaceAll(second, "\n", "\r\n"), "c", third), false},
		"the same, out of turn": {lost, added("a", first, "c", third, "b", second), false},
		"other SQL":             {lost, added("a", first, "b", other, "c", third), true},
		"other, out of turn":    {lost, added("a", first, "c", third, "b", other), true},
		"unknown SQL":           {early, added("a", first, "b", second, "c", third), true},
	} {
		for _, how := range []string{"itself", "forked", "exported"} {
			db, p := newDatabase(t, "CREATE TABLE t(n)"), c.then
			if db.catchUp(c.lost); how == "forked" {
				db.at = db.at.OfCopy()
			}
			if db.catchUp(p); how == "exported" {
				db.must(p.RepairList(db.Query, db.at))
				db.note(p.Imported(""))
				db.catchUp(p)
			}
			if got := p.Result("acme", db.at); c.held {
				if db.outcome() != "12" || got.Held != api.HeldOutdated || !got.RefusesWrites {
					t.Fatalf("%s, %s: it ran %q, and got %+v", name, how, db.outcome(), got)
				}
				if advised := strings.Contains(got.Why, fmt.Sprint("--at-txid ", p.TookAt(db.at, must(p.index("b")))-1)); advised != (how == "itself") {
					t.Errorf("%s, %s: the advice is %q", name, how, got.Why)
				}
				if _, err := p.Release(db.at, ""); api.CodeOf(err) != api.Conflict {
					t.Errorf("%s, %s: a plain release gives %v", name, how, err)
				}
				db.note(p.Release(db.at, got.Migration))
			}
			if db.catchUp(p); db.outcome() != "123" || p.Held(db.at) != "" {
				t.Errorf("%s, %s: it ran %q, and is at %+v", name, how, db.outcome(), db.at)
			}
		}
	}
}

func TestAFileThatTookOtherSQLUnderAStepsNameIsHeld(t *testing.T) {
	t.Parallel()
	const other, third = "INSERT INTO t VALUES (9)", "INSERT INTO t VALUES (3)"
	with := func(firstSQL string, amendments ...string) *Plan {
		p := added("a", first, "b", firstSQL, "c", third)
		for _, sql := range amendments {
			p.amend(1, sql, 0)
		}
		return p
	}
	corrected := func(kept ...string) *Plan {
		p := with(other)
		p.amend(1, second, 3)
		for _, sql := range kept {
			p.amend(1, sql, 0)
		}
		return p
	}
	early := planOf("a", first, "b", second, "c", third)
	for name, c := range map[string]struct {
		from, to *Plan
		held     bool
	}{
		"the same SQL":                   {with(second), with(second), false},
		"SQL that was kept":              {with(second), with(second, other), false},
		"an amendment, added as it is":   {with(other, second), with(second), false},
		"SQL that came as an amendment":  {with(second), with(other, second), false},
		"one amendment of other SQL":     {with(other, second), with("SELECT 1", second), false},
		"a step from before level 4":     {early, with(second), false},
		"into a plan from before that":   {with(second), early, false},
		"other SQL":                      {with(second), with(other), true},
		"a correction, in its own group": {corrected(), corrected(), false},
		"one that was then kept":         {corrected(), corrected("SELECT 1"), false},
		"one that was added as it is":    {corrected(), with(second), false},
		"one that the group lacks":       {corrected(), with(other), true},
		"one that it amended otherwise":  {corrected(), with(other, "SELECT 1"), true},
		"one that it has, with keep":     {corrected(), with(other, second), false},
		"a middle one, in its own group": {corrected("SELECT 1"), corrected("SELECT 1"), false},
		"a middle one, added as it is":   {corrected("SELECT 1"), with(second), false},
		"a middle one that it lacks":     {corrected("SELECT 1"), with(other), true},
		"a middle one, and other SQL":    {corrected("SELECT 1"), with(other, "SELECT 2"), true},
		"a middle one, with all kept":    {with(other, second, "SELECT 1"), with(other), false},
		"all kept, in both groups":       {with(other, second), with(other, "SELECT 1"), false},
		"other SQL, which was then kept": {with(second), with(other, "SELECT 1"), true},
	} {
		for _, known := range []int{1, 3} { // how many steps the plan has at the import
			db, from := newDatabase(t, "CREATE TABLE t(n)"), &Plan{Steps: c.from.Steps[:2]}
			then := &Plan{Steps: slices.Clone(from.Steps)}
			if then.Steps[1].SQL != second { // it has been amended since the file took it
				then.Steps[1].SQL, then.Steps[1].Version = second, versionOf("b", second)
			}
			db.catchUp(then)
			db.must(from.RepairList(db.Query, db.at))
			db.note(c.to.Imported(""))
			db.catchUp(&Plan{Steps: c.to.Steps[:known]})
			if db.catchUp(c.to); c.held {
				if db.outcome() != "12" || c.to.Held(db.at) != api.HeldOutdated {
					t.Errorf("%s, with %d steps: it ran %q, and is held as %q", name, known, db.outcome(), c.to.Held(db.at))
					continue
				}
				db.note(c.to.Release(db.at, "b"))
				db.must(db.Exec("DROP TABLE temp.kept")) // as a new connection would
				db.must(c.to.RepairList(db.Query, db.at))
				db.note(c.to.Imported(""))
			}
			if db.catchUp(c.to); db.outcome() != "123" || c.to.Held(db.at) != "" {
				t.Errorf("%s, with %d steps: it ran %q, and is at %+v", name, known, db.outcome(), db.at)
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestATenantThatIsCountedAnewAtLevelZeroKeepsItsDoubt(t *testing.T) {
	t.Parallel()
	db, p := newDatabase(t, "CREATE TABLE t(n)"), added("a", first, "b", "SELECT 1")
	db.catchUp(added("b", second))
	if db.catchUp(p); db.outcome() != "2" || !p.Behind("acme", db.at) {
		t.Errorf("it ran %q, and is at %+v", db.outcome(), db.at)
	}
}

func TestDigestsHoldNoUpgradedTenantAndOutlastAmendments(t *testing.T) {
	db, p := newDatabase(t, "CREATE TABLE t(n)"), new(Plan)
	for i := range 3 {
		db.must(p.add(api.Migration{Name: fmt.Sprint(i), SQL: fmt.Sprintf("INSERT INTO t VALUES (%d)", i)}))
		if i == 0 {
			p.Steps[0].Digest = 0 // as release 0.5.0 added it
		}
		db.catchUp(p)
		p.amend(i, "SELECT 1", 0)
		if stored := p.Steps[i].Digest != 0 || db.at.digest != 0; stored != (i > 0) || db.at.Level != i+1 || p.Held(db.at) != "" {
			t.Fatalf("after step %d, the tenant is at %+v", i, db.at)
		}
	}
}

func TestAProgressStaysSmallWithThousandsOfSteps(t *testing.T) {
	t.Parallel()
	var steps []string
	for i := range 2000 {
		steps = append(steps, fmt.Sprint(i), "SELECT 1")
	}
	p, db := added(steps...), newDatabase(t, "")
	for range p.Steps {
		db.commit(p.Took(db.at))
	}
	if size := len(db.at.Append(nil)); size > 2100 || p.Held(db.at) != "" || p.Astray(db.at) {
		t.Errorf("it has %d bytes, and is held as %q", size, p.Held(db.at))
	}
}
