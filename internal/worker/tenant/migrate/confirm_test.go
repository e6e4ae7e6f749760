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

func TestADoubtOfRelease060StopsOnlyTheTenantsThatAreDueAStep(t *testing.T) {
	r, current := &cluster.Record{Rewound: 1}, Progress{}.reach(1)
	planOf("cents", "UPDATE t SET x = x * 100").storeIn(r)
	doubted := Plans(r)[0]
	if doubted.Behind("acme", current) || !doubted.Behind("acme", Progress{}) {
		t.Error("it stops other tenants than that release did")
	}
	r.AcceptLoss()
	if p := Plans(r)[0]; !p.Behind("acme", current) || !p.Supersedes(doubted) {
		t.Error("a later loss stops no write")
	}
}

func TestWhichEditsReleaseMore(t *testing.T) {
	all, paused := api.Migration{}, api.Migration{Paused: true}
	only := func(percent float64, tenants ...string) api.Migration {
		return api.Migration{Only: &api.Audience{Percent: percent, Tenants: tenants}}
	}
	steps := func(ms []api.Migration) (steps []Step) {
		for _, m := range ms {
			steps = append(steps, Step{Migration: m})
		}
		return steps
	}
	for name, c := range map[string]struct {
		before, after []api.Migration
		more          bool
	}{
		"add":           {nil, []api.Migration{all}, true},
		"add paused":    {nil, []api.Migration{paused, all}, false},
		"resume":        {[]api.Migration{paused}, []api.Migration{all}, true},
		"pause":         {[]api.Migration{all}, []api.Migration{paused}, false},
		"narrow":        {[]api.Migration{all, only(9, "a", "b")}, []api.Migration{only(5), only(0, "a")}, false},
		"larger share":  {[]api.Migration{only(5)}, []api.Migration{only(6)}, true},
		"further names": {[]api.Migration{only(0, "a")}, []api.Migration{only(0, "b")}, true},
		"to all":        {[]api.Migration{only(5)}, []api.Migration{all}, true},
	} {
		if got := (&Plan{Steps: steps(c.after)}).releasesMoreThan(steps(c.before)); got != c.more {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
