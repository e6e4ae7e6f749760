package migrate

import (
	"testing"
	"time"

	"paddock/api"
)

func TestAPlanThatHasGoneBackMakesNoStepRunTwiceOrNever(t *testing.T) {
	const third = "INSERT INTO t VALUES (3)"
	old, next, whole := planOf("a", first), planOf("a", first, "c", third), planOf("a", first, "c", third, "b", second)
	for _, kind := range []string{"open", "cold", "from before trails", "with no list", "staying"} {
		db := newDatabase(t, "CREATE TABLE t(n)")
		db.catchUp(planOf("a", first, "b", second))
		switch kind {
		case "from before trails":
			db.at.trail = 0
		case "with no list":
			db.must(db.Exec("DROP TABLE libsql_migrations"))
		case "staying":
			db.at = db.at.held(api.HeldStay, 3)
		}
		if kind != "cold" {
			if db.catchUp(old); old.Behind("acme", db.at) {
				t.Errorf("%s: it refuses writes, though it lacks nothing", kind)
			}
			if db.catchUp(next); !next.Behind("acme", db.at) || next.Result("acme", db.at).Held != api.HeldAstray || next.Remedy("acme", db.at) == "" {
				t.Errorf("%s: it passes for having c, at %+v", kind, db.at)
			}
		}
		db.catchUp(whole)
		if kind == "with no list" || kind == "staying" {
			if _, err := whole.Release(db.at, ""); db.outcome() != "12" || api.CodeOf(err) != api.Conflict {
				t.Fatalf("%s: got %q, and its release %v", kind, db.outcome(), err)
			}
			db.note(whole.Release(db.at, "a"))
			db.note(whole.Skip(db.at, "b"))
			db.catchUp(whole)
		}
		if db.outcome() != "123" || db.at.Level != 3 || db.at.Held() != "" {
			t.Errorf("%s: got %q, at %+v", kind, db.outcome(), db.at)
		}
	}
}

// later is after every row of a list.
var later = time.Now().AddDate(1, 0, 0)

func TestAColdTenantWithNoTrailSkipsNoStep(t *testing.T) {
	const third = "INSERT INTO t VALUES (3)"
	next, whole := planOf("a", first, "c", third), planOf("a", first, "c", third, "b", second)
	next.Steps[1].Added, whole.Steps[1].Added = later, later
	for _, finished := range []bool{false, true} {
		for _, wakesUnder := range []*Plan{next, whole} {
			db := newDatabase(t, "CREATE TABLE t(n)")
			db.untraced = true
			db.catchUp(planOf("a", first, "b", second))
			db.untraced = !finished
			for _, at := range []Progress{db.at.OfCopy(), db.at} {
				db.at = at
				if db.catchUp(wakesUnder); db.at.Held() != api.HeldAstray || !wakesUnder.Behind("acme", db.at) {
					t.Fatalf("finished %v: it passes for having c, at %+v", finished, db.at)
				}
			}
			if db.catchUp(whole); !finished || wakesUnder == whole { // nothing has confirmed its list
				if db.outcome() != "12" {
					t.Fatalf("finished %v: got %q", finished, db.outcome())
				}
				db.note(whole.Release(db.at, "a"))
				db.note(whole.Skip(db.at, "b"))
			}
			if db.catchUp(whole); db.outcome() != "123" || db.at.Level != 3 || db.at.Held() != "" {
				t.Errorf("finished %v: got %q, at %+v", finished, db.outcome(), db.at)
			}
		}
	}
}

func TestSQLThatRenamesAListedStepUndoesNoCount(t *testing.T) {
	db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "b", second)
	db.untraced = true
	db.catchUp(p)
	p.Steps[1].Added = later
	db.must(db.Exec("UPDATE libsql_migrations SET name = 'x' WHERE name = 'b'"))
	db.catchUp(p)
	db.note(p.Release(db.at, "b"))
	if db.catchUp(p); db.outcome() != "12" || db.at.Held() != "" {
		t.Errorf("got %q, at %+v", db.outcome(), db.at)
	}
}

func TestAStepsCommitIsFoundByItsNameOrNotAtAll(t *testing.T) {
	const third = "INSERT INTO t VALUES (3)"
	lost, sorted, other := planOf("a", first, "c", third, "b", second), planOf("a", first, "b", second, "c", third), planOf("a", first, "x", third, "y", second)
	other.Steps[1].Added = later
	for _, traced := range []bool{true, false} {
		db := newDatabase(t, "CREATE TABLE t(n)")
		db.untraced = !traced
		db.catchUp(lost)
		b, c := lost.TookAt(db.at, 2), lost.TookAt(db.at, 1)
		if sorted.Steps[1].Strict, sorted.Steps[2].Strict = true, true; !traced {
			b, c = 0, 0
		}
		if db.catchUp(sorted); sorted.TookAt(db.at, 1) != b || sorted.TookAt(db.at, 2) != c {
			t.Errorf("traced %v: got %d and %d, want %d and %d", traced, sorted.TookAt(db.at, 1), sorted.TookAt(db.at, 2), b, c)
		}
		if db.catchUp(other); other.TookAt(db.at, 1) != 0 || !other.Astray(db.at) {
			t.Errorf("traced %v: it passes for having run x, at %+v", traced, db.at)
		}
	}
}

func TestATenantWithMoreStepsThanThePlanIsNoTakerOfANewOne(t *testing.T) {
	db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "x", "SELECT 1")
	db.catchUp(planOf("a", first, "b", second, "c", "SELECT 1"))
	db.catchUp(p)
	if got, listed := p.taker(db.at, 1); !listed || got.Held != api.HeldAstray {
		t.Errorf("for the new step: got %+v", got)
	}
	if got, _ := p.taker(db.at, 0); got.TXID == 0 {
		t.Errorf("for the step that it ran: got %+v", got)
	}
}

// A tenant took b and then a. Its group lost both, and got them again in the other order.
func TestOnlyACommitThatTheTimelineNamesNeedsNoConfirming(t *testing.T) {
	lost, sorted := planOf("b", second, "a", first), planOf("a", first, "b", second)
	for untraced := range 3 { // how many of them it took under release 0.4.0
		db := newDatabase(t, "CREATE TABLE t(n)")
		var commits []uint64
		for i := range lost.Steps {
			db.untraced = i < untraced
			db.catchUp(&Plan{Steps: lost.Steps[:i+1]})
			commits = append(commits, uint64(lost.TookAt(db.at, i)))
		}
		db.untraced = false
		db.catchUp(sorted)
		for step := range sorted.Steps {
			got, _ := sorted.taker(db.at, step)
			if sure := got.TXID != 0 && !got.Unconfirmed; sure != (untraced == 0) || sure && got.TXID != commits[1-step] {
				t.Errorf("with %d untraced, step %d: got %+v, of the commits %v", untraced, step, got, commits)
			}
		}
	}
}
