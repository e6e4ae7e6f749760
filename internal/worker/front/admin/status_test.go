package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
	"paddock/internal/store"
)

// healthy returns a survey of four workers, three stores and three coordinators.
func healthy() *survey {
	s := &survey{view: &cluster.View{Live: true}, loads: map[string]cluster.Load{}}
	for name := range strings.FieldsSeq("c0 c1 c2 s0 s1 s2 w0 w1 w2 w3") {
		role := map[byte]cluster.Role{'c': cluster.Coordinator, 's': cluster.Store, 'w': cluster.Worker}[name[0]]
		s.view.Members = append(s.view.Members, cluster.Member{Name: name, Role: role, Domain: name, State: cluster.Up, Edition: cluster.Edition})
		s.loads[name] = cluster.Load{}
		if role == cluster.Store {
			s.stores = append(s.stores, store.NodeStatus{Name: name, State: api.NodeUp})
		}
	}
	return s
}

func (s *survey) lose(names ...string) {
	for i, m := range s.view.Members {
		if slices.Contains(names, m.Name) {
			s.view.Members[i].State = cluster.Down
			delete(s.loads, m.Name)
		}
	}
}

func (s *survey) change(names string, change func(*cluster.Member)) {
	for i, m := range s.view.Members {
		if slices.Contains(strings.Fields(names), m.Name) {
			change(&s.view.Members[i])
		}
	}
}

func inOneRack(m *cluster.Member) { m.Domain = "rack" }
func draining(m *cluster.Member)  { m.State = cluster.Draining }

// need has w0 share a lease with one start of w1, while another may be running.
func (s *survey) need(needed, running uint64) {
	s.loads["w0"], s.loads["w1"] = cluster.Load{Needs: map[string]uint64{"w1": needed}}, cluster.Load{Start: running}
}

func TestStatus(t *testing.T) {
	heads := memory.New()
	head := lease.Head{Version: lease.Version{Lease: 1}, Members: []lease.Member{{Node: "w0"}, {Node: "w1"}}}
	if err := heads.Publish(t.Context(), "acme", head); err != nil {
		t.Fatal(err)
	}
	head.Members = []lease.Member{{Node: "w2"}}
	if err := heads.Publish(t.Context(), "solo", head); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		change    func(*survey)
		redundant bool
		problems  int
		says      string
	}{
		{func(*survey) {}, true, 0, "All is well"},
		{func(s *survey) { delete(s.loads, "w0") }, false, 1, "stopped answering: w0"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Starting: true} }, true, 1, "still starting: w0"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Unchecked: true} }, true, 1, "still starting: w0"},
		{func(s *survey) { s.change("w0", func(m *cluster.Member) { m.Edition = 0 }) }, false, 1, "can't work with this one: w0"},
		{func(s *survey) { s.lose("w0") }, true, 1, "down: w0"},
		{func(s *survey) { s.lose("w0", "w2") }, true, 1, "down: w0, w2"},
		{func(s *survey) { s.lose("w0", "w1") }, false, 2, "all their workers are down: acme"},
		{func(s *survey) { s.lose("w1", "w2", "w3") }, false, 2, "1 failure domain"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Repairing: 7} }, false, 1, "7 tenants"},
		{func(s *survey) { s.need(7, 7) }, true, 0, "All is well"},
		{func(s *survey) { s.need(7, 9) }, false, 1, "stopped or restarted: w1"},
		{func(s *survey) { s.need(7, 7); s.lose("w1") }, false, 2, "stopped or restarted: w1"},
		{func(s *survey) { s.need(0, 7); s.lose("w1") }, false, 2, "stopped or restarted: w1"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Unprotected: 1} }, false, 1, "no standby for 1 open tenant"},
		{func(s *survey) { s.loads["w0"], s.drains = cluster.Load{Unprotected: 1}, []string{"w3"} }, false, 1, "(w3) still count as zones, so `paddock node remove`"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Unsaved: 2, LogUsed: 0.9} }, true, 2, "Checkpoints are failing"},
		{func(s *survey) { s.storage = errors.New("timeout") }, false, 1, "Storage doesn't answer"},
		{func(s *survey) { s.stores[0].State = api.NodeCatchingUp }, false, 1, "catching up: s0"},
		{func(s *survey) { s.stores[0].State, s.stores[1].State = api.NodeCatchingUp, api.NodeDown }, false, 1, "down: s1. Start"},
		{func(s *survey) { s.stores[0].State, s.stores[1].State = api.NodeDown, api.NodeDown }, false, 1, "down: s0, s1. A group has too few left"},
		{func(s *survey) { s.lose("c2") }, false, 1, "c2"},
		{func(s *survey) { s.change("s0 s1 s2", inOneRack) }, false, 1, "rack, so its loss would lose data: s0, s1, s2"},
		{func(s *survey) { s.change("s0 s2", inOneRack) }, false, 1, "lose data: s0, s2"},
		{func(s *survey) { s.change("s0 s2", inOneRack); s.stores[2].Group = 1 }, true, 0, "All is well"},
		{func(s *survey) { s.change("c1 c2", inOneRack) }, false, 1, "no majority: c1, c2"},
		{func(s *survey) { s.change("s0 c0 w0 w1", inOneRack) }, true, 0, "All is well"},
		{func(s *survey) { s.change("w0 w1 w2 w3", inOneRack) }, false, 1, "1 failure domain"},
		{func(s *survey) { s.change("w0", draining) }, true, 1, "stopping: w0"},
		{func(s *survey) { s.change("w0", draining); s.drains = []string{"w0"} }, true, 0, "All is well"},
		{func(s *survey) { s.view.Live = false }, false, 1, "can't reach the coordinators"},
	} {
		s := healthy()
		c.change(s)
		s.findStranded(t.Context(), heads)
		if got := s.judge(); got.Redundant != c.redundant || len(got.Problems) != c.problems || !strings.Contains(fmt.Sprint(got), c.says) {
			t.Errorf("got %+v; want redundant = %v, and %d problems with %q", got, c.redundant, c.problems, c.says)
		}
	}
}

func TestOneMachineDownIsNoWarningOfLoss(t *testing.T) {
	s := healthy()
	for i, m := range s.view.Members {
		if m.Name == "w1" {
			s.view.Members[i].Domain = "w0"
		}
	}
	s.lose("w0", "w1")
	delete(s.loads, "w2") // late, on a busy machine
	tooMany, cancel := context.WithCancel(t.Context())
	cancel()
	s.findStranded(tooMany, memory.New())
	if got := fmt.Sprint(s.judge()); strings.Contains(got, "lose") || !strings.Contains(got, "down: w0, w1") {
		t.Error(got)
	}
}
