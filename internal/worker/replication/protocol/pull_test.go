package protocol

import (
	"maps"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

// convict tells every worker that these crawl.
func (s *script) convict(sick ...string) {
	var fleet []Worker
	for _, name := range slices.Sorted(maps.Keys(s.workers)) {
		crawls := slices.Contains(sick, name)
		fleet = append(fleet, Worker{Name: name, Domain: name, Up: true, Slow: crawls, Crawls: crawls})
	}
	for _, w := range s.workers {
		w.SetFleet(fleet, nil)
	}
}

func (s *script) pass(d time.Duration) { s.tick(int(d / TickInterval)) }

// withMembers returns the members of an open tenant among five workers, the writer first.
func withMembers(t *testing.T) (s *script, members []*scripted) {
	s = newScript(t, "a", "b", "c", "d", "e")
	s.beats = true
	for _, m := range s.open("a").tenure.Head().Members {
		members = append(members, s.workers[m.Node])
	}
	s.pass(timing.Silence)
	return s, members
}

func TestAWriterThatCrawlsButAnswersIsLeftTimeToHandOver(t *testing.T) {
	s, members := withMembers(t)
	s.convict("a")
	if s.pass(handOverFor - timing.Heartbeat); members[0].tenure.own == nil {
		t.Error("it was given no time")
	}
	if s.pass(timing.Silence); members[1].counts[Pull] != 1 || members[2].counts[Pull] != 0 || members[0].tenure.own != nil {
		t.Errorf("its standbys have counted %v and %v", members[1].counts, members[2].counts)
	}
}

func TestAPullWaitsForALateMemberAndNeverTakesItForLost(t *testing.T) {
	s, members := withMembers(t)
	writer, late, well := members[0], members[1], members[2]
	well.held = true
	committed := writer.append("only the sick have it")
	s.run()
	s.lose(well.name)
	writer.held, late.held, well.held = true, true, false
	s.convict(writer.name, late.name)
	s.pass(4 * timing.Fence)
	if k := well.tenants[testTenant].takeover; *committed != nil || k == nil || k.step != fencing || well.counts[Abandoned] > 0 {
		t.Fatalf("the commit gave %v, and the takeover is %+v, after %v", *committed, k, well.counts)
	}
	late.held = false
	s.run()
	s.pass(timing.Silence)
	if well.Open(testTenant); well.counts[Pull] != 1 || !slices.Equal(well.records(), []string{"only the sick have it"}) {
		t.Errorf("it has counted %v", well.counts)
	}
	if members := well.tenure.Head().Route().Standbys; len(members) != 2 || slices.Contains(members, writer.name) || slices.Contains(members, late.name) {
		t.Errorf("its standbys are %v", members)
	}
}

func TestSlowStandbysAreReplacedAtOnceIfCommitsWaitForThemAndElseAtLeisure(t *testing.T) {
	for count, event := range map[int]Event{2: Repair, 1: Regroup} {
		s, members := withMembers(t)
		var sick []string
		for _, m := range members[1:][:count] {
			sick = append(sick, m.name)
		}
		s.convict(sick...)
		s.pass(map[Event]time.Duration{Repair: timing.Heartbeat, Regroup: 3 * timing.Silence}[event])
		standbys := members[0].tenure.Head().Route().Standbys
		if len(standbys) != 2 || slices.ContainsFunc(standbys, func(name string) bool { return slices.Contains(sick, name) }) || members[0].counts[event] != 1 {
			t.Errorf("with %v slow, the standbys are %v, after %v", sick, standbys, members[0].counts)
		}
	}
}

func TestARepairOfSlowStandbysDoesNotQueueBehindPulls(t *testing.T) {
	s, members := withMembers(t)
	members[0].schedule.counts[failover] = slots[failover]
	s.convict(members[1].name, members[2].name)
	if s.pass(timing.Heartbeat); members[0].counts[Repair] != 1 {
		t.Errorf("it has counted %v", members[0].counts)
	}
}

func TestAWriterThatOnlySlowStandbysWillJoinTriesAgainAtLeisure(t *testing.T) {
	s, members := withMembers(t)
	s.convict(members[1].name, members[2].name)
	for _, w := range s.workers {
		w.fleet.draining = !slices.Contains(members, w) // which the writer has yet to hear
	}
	if s.pass(10 * timing.Silence); members[0].counts[Repair] == 0 || members[0].counts[Repair] > 15 {
		t.Errorf("it has counted %v", members[0].counts)
	}
}
