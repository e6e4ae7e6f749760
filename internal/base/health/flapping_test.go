package health

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// A mesh is six workers in three zones, named after their domains, that all exchange heartbeats.
type mesh struct {
	names  []string
	tables map[string]*Table
	now    time.Duration
}

func newMesh() *mesh {
	m := &mesh{names: strings.Fields("a/1 a/2 b/1 b/2 c/1 c/2"), tables: map[string]*Table{}}
	for _, name := range m.names {
		m.tables[name] = New(name, nil)
	}
	return m
}

// run loses the heartbeats that cut names. A worker that is cut off from itself stands still.
func (m *mesh) run(d time.Duration, cut func(from, to string) bool) {
	for end := m.now + d; m.now < end; m.now += 25 * time.Millisecond {
		for _, name := range m.names {
			if cut(name, name) {
				continue
			}
			due, _ := m.tables[name].Beats(1, false, m.now)
			for _, other := range m.names {
				if other != name {
					m.tables[name].Watch(other)
				}
			}
			for _, b := range due {
				if !cut(name, b.To) && !cut(b.To, name) {
					m.tables[b.To].Hear(name, b.Heartbeat)
				}
			}
		}
	}
}

func (m *mesh) flapping() string {
	return strings.Join(slices.DeleteFunc(slices.Clone(m.names), func(name string) bool { return !m.tables[name].Flapping() }), " ")
}

func TestWhoKeepsFallingSilentIsToldSoUntilItIsSteady(t *testing.T) {
	t.Parallel()
	whole := func(_, _ string) bool { return false }
	for name, c := range map[string]struct {
		cut  func(from, to string) bool
		want string
	}{
		"a zone is cut off":       {func(from, to string) bool { return from[0] == 'a' && to[0] != 'a' }, "a/1 a/2"},
		"a zone stands still":     {func(from, _ string) bool { return from[0] == 'a' }, "a/1 a/2"},
		"a worker is cut off":     {func(from, to string) bool { return from == "b/2" && to != from }, "b/2"},
		"two zones lose the link": {func(from, to string) bool { return from[0] == 'a' && to[0] == 'b' }, ""},
		"all stand still":         {func(_, _ string) bool { return true }, ""},
		"the whole network fails": {func(from, to string) bool { return from != to }, ""},
	} {
		m := newMesh()
		m.run(2*time.Second, whole)
		for _, want := range []string{"", c.want, c.want} {
			m.run(time.Second, c.cut)
			if m.run(2*time.Second, whole); m.flapping() != want {
				t.Errorf("%s: at %v these flap: %q", name, m.now, m.flapping())
			}
		}
		if m.tables["a/1"].Watch("c/1").Flapping {
			t.Errorf("%s: a steady worker is blamed", name)
		}
		if got := m.tables["c/1"].Fitness("a/store", nil, time.Second, m.now); (got == Slow) != (c.want == "a/1 a/2") {
			t.Errorf("%s: the first zone's store stands at %v", name, got)
		}
		if m.run(SteadyAfter-5*time.Second, whole); m.flapping() != c.want {
			t.Errorf("%s: too soon, only these flap: %q", name, m.flapping())
		}
		if m.run(5*time.Second, whole); m.flapping() != "" {
			t.Errorf("%s: these still flap: %q", name, m.flapping())
		}
	}
}

func TestAWorkerThatRunsForOnlyAMomentBetweenTwoHaltsFlaps(t *testing.T) {
	t.Parallel()
	for between, want := range map[time.Duration]string{25 * time.Millisecond: "b/1", 500 * time.Millisecond: ""} {
		m, whole := newMesh(), func(_, _ string) bool { return false }
		m.run(time.Second+25*time.Millisecond, whole)
		for _, runs := range []time.Duration{between, 500 * time.Millisecond} {
			m.run(600*time.Millisecond, func(from, _ string) bool { return from == "b/1" })
			m.run(runs, whole)
		}
		if m.flapping() != want {
			t.Errorf("with %v in between, these flap: %q", between, m.flapping())
		}
	}
}
