package migrate

import (
	"context"
	"testing"

	"paddock/api"
	"paddock/internal/cluster"
)

func neverRewound(context.Context) error { return nil }

func TestATenantThatAwaitedAConfirmationWritesOnlyOnceItHasCaughtUp(t *testing.T) {
	stored, r := new(Plan), new(cluster.Record)
	if err := stored.add(api.Migration{Name: "cents", SQL: "UPDATE t SET x = x * 100"}); err != nil { // and its promise is lost
		t.Fatal(err)
	}
	stored.storeIn(r)
	var last *Plan
	expect := func(when string, due, behind bool) {
		t.Helper()
		p := Plans(r)[0]
		if _, got := p.For("acme").Next(Progress{}); got != due || p.Behind("acme", Progress{}) != behind {
			t.Errorf("%s, due is %v and behind is %v", when, got, p.Behind("acme", Progress{}))
		}
		if last != nil && (!p.Supersedes(last) || last.Supersedes(p)) {
			t.Errorf("%s, a worker would keep the earlier plan", when)
		}
		last = p
	}
	expect("at first", true, false)
	r.NoteOldCopy()
	expect("on an old copy", false, true)
	confirm(r)
	expect("once confirmed", true, true)
	r.AcceptLoss()
	expect("after another loss", false, true)
}
