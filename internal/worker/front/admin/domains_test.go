package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"paddock/internal/cluster"
)

// inZone puts a node in the zone of its number, so w0 and w3 share one.
func inZone(m *cluster.Member) { m.Domain = fmt.Sprintf("z%d/%s", (m.Name[1]-'0')%3, m.Name) }

const everyNode = "c0 c1 c2 s0 s1 s2 w0 w1 w2 w3"

func growFirstZone(workers int) func(*survey) {
	return func(s *survey) {
		for i := range workers {
			m, _ := s.view.Member("w0")
			m.Name, m.Domain = fmt.Sprint("x", i), fmt.Sprint("z0/x", i)
			s.view.Members, s.loads[m.Name] = append(s.view.Members, m), cluster.Load{}
		}
	}
}

func TestTheStatusSaysWhetherAZoneMayFail(t *testing.T) {
	t.Parallel()
	move := func(names string, domain func(cluster.Member) string) func(*survey) {
		return func(s *survey) { s.change(names, func(m *cluster.Member) { m.Domain = domain(*m) }) }
	}
	host := func(m cluster.Member) string { return m.Name }
	first := func(m cluster.Member) string { return "z0/" + m.Name }
	for i, c := range []struct {
		change           func(*survey)
		redundant, zones bool
		says             string
	}{
		{func(*survey) {}, true, true, "z0, z1, z2"},
		{move(everyNode, zoneOf), true, true, "z0, z1, z2"},
		{func(s *survey) { s.lose("w2") }, true, true, "z0, z1, z2"},
		{move(everyNode, host), true, false, "No --domain names a zone"},
		{move("w3", host), true, false, "names no zone: w3"},
		{move("w1 w2", first), true, false, "in 1 zone"},
		{move("s1", first), true, false, "share the zone z0, so its loss would lose data: s0, s1"},
		{move("c1", first), true, false, "Coordinators share the zone z0"},
		{func(s *survey) { s.loads["w0"] = cluster.Load{Beside: map[string]int{"z0": 7}} }, true, false, "7 tenants"},
		{func(s *survey) { s.change("w0", func(m *cluster.Member) { m.Flapping = true }) }, true, true, "z0, z1, z2"},
		{func(s *survey) { s.change("w0 w3", func(m *cluster.Member) { m.Flapping = true }) }, true, false, "falling silent: z0"},
		{growFirstZone(6), true, true, "z0, z1, z2"},
		{growFirstZone(7), true, false, "too few workers to stand by for those of z0"},
		{func(s *survey) {
			s.view.Members = slices.DeleteFunc(s.view.Members, func(m cluster.Member) bool { return m.Name == "s1" })
		}, true, false, "their zone: s1"},
		{func(s *survey) { s.lose("c1") }, false, false, "could stop tenants now"},
	} {
		s := healthy()
		s.change(everyNode, inZone)
		c.change(s)
		if got := s.judge(); got.Redundant != c.redundant || got.ZoneRedundant != c.zones || !strings.Contains(got.ZoneSummary, c.says) {
			t.Errorf("case %d: got %+v, want %q", i, got, c.says)
		}
	}
}
