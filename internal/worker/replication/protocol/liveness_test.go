package protocol

import (
	"testing"

	"paddock/internal/base/timing"
)

func TestAStandbyWithAFullLogStillReplacesASilentWriter(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a, b := s.open("a"), s.workers["b"]
	for range 100 {
		a.append("x")
	}
	s.run()
	a.held, b.log.limit = true, 64
	s.tick(int(3 * timing.Silence / TickInterval))
	if got := b.counts[Failover] + s.workers["c"].counts[Failover]; got == 0 {
		t.Error("nobody took over, so the log stays full for good")
	}
}

func TestStandbysWhoseLogsAreBothFullReplaceAFailedWriter(t *testing.T) {
	for name, fail := range map[string]func(*scripted){"silent": func(w *scripted) { w.held = true }, "isolated": (*scripted).isolate} {
		s := newScript(t, "a", "b", "c")
		s.beats = true
		a, b, c := s.open("a"), s.workers["b"], s.workers["c"]
		for range 100 {
			a.append("x")
		}
		s.run()
		b.log.limit, c.log.limit = 64, 64
		fail(a)
		s.tick(int(4 * timing.Silence / TickInterval))
		if got := b.counts[Failover] + c.counts[Failover]; got != 1 {
			t.Errorf("a %s writer was replaced %d times", name, got)
		}
	}
}

func TestAFullStandbyLeavesAWriterThatIsOnlyFullToo(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a := s.open("a")
	for range 100 {
		a.append("x")
	}
	s.run()
	for _, w := range s.workers {
		w.log.limit = 64
	}
	s.tick(int(4 * timing.Silence / TickInterval))
	if got := s.workers["b"].counts[Failover] + s.workers["c"].counts[Failover]; got != 0 {
		t.Errorf("it was replaced %d times", got)
	}
}
