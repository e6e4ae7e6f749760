package migrate

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"paddock/api"
)

// A world has groups whose step b gets one of a few texts, and remembers which of those an operator has declared alike.
type world struct {
	*rapid.T
	alike     [4]int // for each text, the least that is as right as it
	rollbacks versionTag
}

func textOf(i int) string { return fmt.Sprintf("INSERT INTO t VALUES (%d)", i) }

func (w *world) drawText() int { return rapid.IntRange(0, len(w.alike)-1).Draw(w.T, "text") }

func (w *world) present(p *Plan) (text int) {
	for textOf(text) != p.Steps[1].SQL {
		text++
	}
	return text
}

// revised returns a later plan, after a few amendments and rollbacks.
func (w *world) revised(p *Plan) *Plan {
	p = &Plan{Steps: slices.Clone(p.Steps)}
	for range rapid.IntRange(0, 2).Draw(w.T, "revisions") {
		w.rollbacks += 100
		switch rapid.SampledFrom([]string{"keep", "replace", "roll back"}).Draw(w.T, "revision") {
		case "keep":
			text := w.drawText()
			a, b := w.alike[text], w.alike[w.present(p)]
			for i, class := range w.alike {
				if class == max(a, b) {
					w.alike[i] = min(a, b)
				}
			}
			p.amend(1, textOf(text), 0)
		case "replace":
			p.amend(1, textOf(w.drawText()), w.rollbacks|1)
		default:
			_ = p.rollBack("b", w.rollbacks|1) // which it has
			p.Steps[1].Paused = false
		}
	}
	return p
}

func (w *world) newPlan() *Plan { return w.revised(added("a", first, "b", textOf(w.drawText()))) }

// Content goes through up to three groups as a file. Each is new, or went on from an earlier state of another, as a restored cluster does.
func TestContentPassesOnlyForSQLThatWasDeclaredAsRightAsItsOwn(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(r *rapid.T) {
		w := &world{T: r, alike: [4]int{0, 1, 2, 3}}
		plans := []*Plan{w.newPlan()}
		db, p := newDatabase(t, "CREATE TABLE t(n)"), plans[0]
		if rapid.Bool().Draw(r, "takes it later") {
			p = w.revised(p)
		}
		took := w.present(p)
		db.catchUp(p)
		for range 3 {
			p = w.revised(p)
			if db.catchUp(p); p.Held(db.at) != api.HeldOutdated && w.alike[took] != w.alike[w.present(p)] {
				r.Fatalf("it took text %d, and passes for text %d", took, w.present(p))
			}
			db.must(db.Exec("DROP TABLE IF EXISTS temp.kept")) // as a new connection would
			db.must(p.RepairList(db.Query, db.at))
			if plans = append(plans, p); rapid.Bool().Draw(r, "a new group") {
				p = w.newPlan()
			} else {
				p = w.revised(rapid.SampledFrom(plans).Draw(r, "earlier state"))
			}
			db.note(p.Imported(""))
			if rapid.Bool().Draw(r, "before the step is added") {
				db.catchUp(&Plan{Steps: p.Steps[:1]})
			} else {
				db.catchUp(p)
			}
		}
	})
}
