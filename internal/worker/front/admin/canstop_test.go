package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
	"paddock/internal/store"
)

func TestCanStop(t *testing.T) {
	t.Parallel()
	load := func(name string, l cluster.Load) func(*departure) { return func(d *departure) { d.loads[name] = l } }
	storeDown := func(d *departure) {
		d.lose("s0")
		d.stores[0].State, d.stores[1].State, d.stores[2].State = api.NodeDown, api.NodeCatchingUp, api.NodeCatchingUp
	}
	six := func(d *departure) {
		for _, name := range []string{"v0", "v1", "v2"} {
			m, _ := d.view.Member("s" + name[1:])
			m.Name = name
			d.view.Members, d.stores = append(d.view.Members, m), append(d.stores, store.NodeStatus{Name: name, State: api.NodeUp})
		}
		slices.SortFunc(d.view.Members, func(a, b cluster.Member) int { return strings.Compare(a.Name, b.Name) })
	}
	coordinatorDown := func(d *departure) { d.lose("c0"); delete(d.quorum, "c0") }
	well := func(*departure) {}
	zone := func(beside string) func(*departure) {
		return func(d *departure) {
			d.change("w0 w3 s0 c0", func(m *cluster.Member) { m.Domain = "z0/r0/" + m.Name })
			d.domain, d.loads["w0"] = "z0/r0", cluster.Load{Beside: map[string]int{beside: 2}}
		}
	}
	for i, c := range []struct {
		leaving string
		change  func(*departure)
		refusal string
	}{
		{"w0", well, ""},
		{"w0 w1 s0 c0", func(d *departure) { d.change("w0 w1 s0 c0", inOneRack) }, ""},
		{"w0 w3 s0 c0", zone("z0"), ""},
		{"w0 w3 s0 c0", zone("z0/r0"), "both the writer and a standby of 2 tenants"},
		{"w0 w1", well, "several failure domains"},
		{"w0 w1 w2 w3", func(d *departure) { d.change("w0 w1 w2 w3", inOneRack) }, "No worker would be left"},
		{"w0", func(d *departure) { d.lose("w1") }, "not at work: w1"},
		{"w0", func(d *departure) { d.lose("w1"); d.drains = []string{"w1"} }, ""},
		{"w0", func(d *departure) {
			d.loads["w1"], d.drains = cluster.Load{Leaving: true, StandingBy: 1}, []string{"w1"}
		}, "not at work: w1"},
		{"w0", func(d *departure) { delete(d.loads, "w1") }, "not at work: w1"},
		{"w0", func(d *departure) { d.unannounced = []string{"w9"} }, "not at work: w9"},
		{"w0", load("w1", cluster.Load{Leaving: true}), "not at work: w1"},
		{"w0", load("w1", cluster.Load{Starting: true}), "not at work: w1"},
		{"w0", load("w1", cluster.Load{Unchecked: true}), "not at work: w1"},
		{"w0", load("w1", cluster.Load{Repairing: 1}), "replacing a standby"},
		{"w0", load("w0", cluster.Load{Unprotected: 1}), "no standby"},
		{"w0", load("w0", cluster.Load{Unsaved: 1}), "Checkpoints are failing"},
		{"w0", load("w1", cluster.Load{Unheard: map[string]bool{"w2": true}}), "w1 and w2"},
		{"w2", func(d *departure) { d.need(7, 9) }, "stopped or restarted: w1"},
		{"w1", func(d *departure) { d.lose("w1", "w2") }, ""},
		{"w1", func(d *departure) { d.need(7, 7); d.lose("w1") }, "stopped or restarted: w1"},
		{"w0", func(d *departure) { d.storage = errors.New("late") }, "Storage doesn't answer"},
		{"w0", func(d *departure) { d.view.Live = false }, "can't reach the coordinators"},
		{"w0", storeDown, ""},
		{"w0", func(d *departure) { storeDown(d); d.stores[1].State = api.NodeDown }, "needs these stores"},
		{"s0", storeDown, ""},
		{"s0", func(d *departure) { storeDown(d); d.stores[1].State = api.NodeUp }, "needs these stores first: s2"},
		{"s1", storeDown, "needs these stores first: s0"},
		{"s1", func(d *departure) { d.stores[0].State = api.NodeCatchingUp }, "needs these stores first: s0"},
		{"s0 s1", well, "more than one store"},
		{"s0 v0", six, ""},
		{"s0 s1", six, "more than one store with files"},
		{"v0 v1 v2", six, "more than a third"},
		{"s0 v0", func(d *departure) { six(d); d.stores[4].State = api.NodeCatchingUp }, "needs these stores first: v1"},
		{"s0", func(d *departure) { d.stores[1].Name = "s9" }, "s9 (hasn't reached the coordinators)"},
		{"s0", load("w1", cluster.Load{Unreached: []string{"s1", "s2"}}), "w1 can't reach s1"},
		{"s0", load("w1", cluster.Load{Unreached: []string{"s0"}}), ""},
		{"w0", load("w1", cluster.Load{Unreached: []string{"s1"}}), "w1 can't reach s1"},
		{"w1", load("w1", cluster.Load{Unreached: []string{"s1"}}), ""},
		{"w0", func(d *departure) { storeDown(d); d.loads["w1"] = cluster.Load{Unreached: []string{"s0"}} }, ""},
		{"c0", load("c1", cluster.Load{Unreached: []string{"c2"}}), "c1 can't reach c2"},
		{"c1", load("c1", cluster.Load{Unreached: []string{"c2"}}), ""},
		{"c0", coordinatorDown, ""},
		{"c1", coordinatorDown, "no majority"},
		{"c0 c1", well, "no majority"},
		{"c1", func(d *departure) { d.quorum["c0"] = cluster.CoordinatorStatus{Cluster: 1} }, "no majority"},
		{"c1", func(d *departure) { d.quorum["c0"] = cluster.CoordinatorStatus{Cluster: 2, Open: true} }, "no majority"},
	} {
		d := departure{survey: *healthy(), leaving: map[string]bool{}, quorum: map[string]cluster.CoordinatorStatus{}}
		d.coordinators = []string{"c0", "c1", "c2"}
		for _, name := range d.coordinators {
			d.quorum[name] = cluster.CoordinatorStatus{Cluster: 1, Voters: 3, Open: true}
		}
		for name := range strings.FieldsSeq(c.leaving) {
			d.leaving[name] = true
		}
		c.change(&d)
		if got := d.judge(); got.OK != (c.refusal == "") || !strings.Contains(fmt.Sprint(got.Problems), c.refusal) {
			t.Errorf("case %d, of %s: got %+v, want %q", i, c.leaving, got, c.refusal)
		}
	}
}

func TestEveryNodeThatTheClusterCountsOnCanBlockAnUpgrade(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*survey){
		"[]":      func(s *survey) { s.lose("s2"); s.stores = s.stores[:2] }, // it is in no group
		"[c1]":    func(s *survey) { s.loads["c1"] = cluster.Load{Levels: level.Range{Oldest: 1, Newest: 1}} },
		"[s1 w0]": func(s *survey) { s.lose("s1", "w0") },
		"[c9 w9]": func(s *survey) { s.coordinators, s.unannounced = []string{"c9"}, []string{"w9"} },
	} {
		s := healthy()
		for name := range s.loads {
			s.loads[name] = cluster.Load{Levels: level.Range{Oldest: 1, Newest: 2}}
		}
		change(s)
		if got := s.upgrade(1, nil); got.Target != 2 || fmt.Sprint(got.Blocking) != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}
