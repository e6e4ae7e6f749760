package protocol

import (
	"testing"
	"time"
)

// A quiet tenant must not keep the entries of deleted ones in the log, even with no checkpoint.
func TestAQuietLogIsReleasedInTime(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a := s.open("a")
	a.append("one")
	s.run()
	ends := map[string]Offset{}
	for name, w := range s.workers {
		ends[name] = w.log.end
	}
	for now := time.Duration(0); now < 2*turnover+time.Minute; now += 250 * time.Millisecond {
		for _, w := range s.workers {
			w.Tick(now)
		}
		s.run()
	}
	for name, w := range s.workers {
		if w.log.oldest < ends[name] {
			t.Errorf("%s keeps its log from %d, and not from %d", name, w.log.oldest, ends[name])
		}
	}
	expectRecords(t, a, "one")
}
