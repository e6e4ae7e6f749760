package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/placement"
)

// accusing returns the announcements of workers that are named after their domains. Each word of complaints names one
// that complains of the first, with ! if it says that that crawls, and ~ if it says that it flaps.
func accusing(workers, complaints string) (running []Announcement) {
	names := strings.Fields(workers)
	for _, name := range names {
		a := Announcement{Name: name, Domain: name, AtWork: true}
		for word := range strings.FieldsSeq(complaints) {
			if from := strings.TrimRight(word, "!~"); from == name {
				a.Complaints = []Complaint{{About: names[0], Why: "slow", Crawls: from != word}}
				if strings.HasSuffix(word, "~") {
					a.Complaints[0].Why = Flaps
				}
			}
		}
		running = append(running, a)
	}
	return running
}

func TestAVerdictTakesComplaintsFromTwoMachinesAndMostZones(t *testing.T) {
	const zones, hosts = "a/1 a/2 b/1 b/2 c/1 c/2", "a b c d e f g h i"
	for _, c := range []struct{ workers, complaints, want string }{
		{zones, "b/1 c/2", "slow"},
		{zones, "b/1 b/2", ""},
		{zones, "a/2 b/1", ""},
		{zones, "a/1", "slow"},
		{zones, "b/1! c/1", "slow"},
		{zones, "b/1~ c/1", "slow"},
		{zones, "b/1~ c/1!", "slow!"},
		{zones, "b/1~ b/2 c/1~", Flaps + "!"},
		{"a/1 a/2 b/1 b/2", "b/1", ""},
		{"a/1 a/2 b/1 b/2", "b/1 b/2", "slow"},
		{"a b c", "b", ""},
		{"a b c", "b c", "slow"},
		{hosts, "b c", ""},
		{hosts, "b c i", "slow"},
	} {
		running := accusing(c.workers, c.complaints)
		v := Verdicts(running)[running[0].Name]
		if got := v.Why + map[bool]string{true: "!"}[v.Crawls]; got != c.want || v.Out != (got != "") {
			t.Errorf("among %s, the complaints of %s give %+v", c.workers, c.complaints, v)
		}
	}
}

func TestAnOverloadedPartnerStillComplainsOfOneThatKeepsFallingSilent(t *testing.T) {
	for silent, want := range map[string]bool{"b/1": true, "b/1 c/1": true, "b/1 b/2 c/1": false} {
		m := newMesh()
		cut := func(from, _ string) bool { return strings.Contains(silent, from) }
		whole := func(_, _ string) bool { return false }
		m.run(Window, whole)
		for range 2 {
			m.tables["a/1"].CommitsQueue(0)
			m.run(Window, cut)
			m.run(Window, whole)
		}
		complaints := m.tables["a/1"].Complaints(1)
		if got := slices.ContainsFunc(complaints, func(c Complaint) bool { return c.About == "b/1" && c.Why == Flaps }); got != want {
			t.Errorf("with %s silent, its complaints are %+v", silent, complaints)
		}
	}
}

func TestAZoneBehindACappedLinkStaysInDoubtOnceItsTrafficHasLeft(t *testing.T) {
	m := newMesh()
	table, fleet := m.tables["a/1"], placement.Apart(m.names...)
	for _, roundTrip := range []time.Duration{ms, 400 * ms, 400 * ms, ms, ms} {
		m.run(Window, func(_, _ string) bool { return false })
		for _, name := range m.names[1:] {
			table.Told(name, well, m.now)
			for range fewestSamples {
				table.Answered(name, map[bool]time.Duration{true: roundTrip, false: ms}[name[0] == 'c'], m.now)
			}
		}
		table.EndWindow(well, Window)
		table.JudgePartners(fleet, m.now)
	}
	complaints := table.Complaints(1)
	if len(complaints) != 2 || !complaints[0].Crawls || !table.Watch("c/1").Stalled || table.Watch("b/1").Stalled {
		t.Errorf("the complaints are %+v", complaints)
	}
	if capped, other := table.Fitness("c/store", nil, time.Second, m.now), table.Fitness("b/store", nil, time.Second, m.now); capped != Slow || other != Well {
		t.Errorf("its store stands at %v, and another at %v", capped, other)
	}
}
