package fair

import (
	"testing"
	"time"
)

// A shop is a backlog on a clock of its own, whose callers have 9 s of patience unless told otherwise.
type shop struct {
	backlog
	now      time.Time
	patience time.Duration
	queue    []customer

	served, refused, timedOut int
	longest                   time.Duration
}

type customer struct {
	ticket
	came time.Time
}

func newShop() *shop { return &shop{now: time.Unix(1e9, 0), patience: 9 * time.Second} }

func (s *shop) come(n int) {
	for range n {
		if len(s.queue) == 0 {
			s.backlog = backlog{movedAt: s.now}
		}
		if s.refuses(Yield, s.now, s.now.Add(s.patience)) {
			s.refused++
		} else {
			s.queue = append(s.queue, customer{s.join(Yield), s.now})
		}
	}
}

// run lets so many come, and so many be served, in each 10 ms.
func (s *shop) run(d time.Duration, coming, serving int) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.come(coming)
		s.now = s.now.Add(10 * time.Millisecond)
		for left := serving; len(s.queue) > 0; s.queue = s.queue[1:] {
			c := s.queue[0]
			if waited := s.now.Sub(c.came); waited > s.patience {
				s.leave(c.ticket)
				s.timedOut++
			} else if left--; left >= 0 {
				s.serve(c.ticket, s.now)
				s.served, s.longest = s.served+1, max(s.longest, waited)
			} else {
				break
			}
		}
	}
}

func TestASwampedQueueRefusesTheExcessAtOnce(t *testing.T) {
	s := newShop()
	s.run(30*time.Second, 4, 2)
	if s.timedOut > 0 {
		t.Errorf("%d timed out", s.timedOut)
	}
	s.served, s.refused, s.longest = 0, 0, 0
	s.run(10*time.Second, 4, 2)
	if s.served != 2000 || s.refused < 1990 || s.longest > 600*time.Millisecond {
		t.Errorf("it served %d, within %v, and refused %d", s.served, s.longest, s.refused)
	}
	for _, right := range []Right{Pass, InOrder} {
		if s.refuses(right, s.now, s.now.Add(s.patience)) {
			t.Errorf("it refuses right %d too", right)
		}
	}
	if s.refuses(Yield, s.now, s.now.Add(5*time.Minute)) {
		t.Error("it refuses a patient caller")
	}

	s.run(2*time.Second, 1, 2)
	s.refused = 0
	s.come(1000)
	if s.run(10*time.Second, 1, 2); s.refused+s.timedOut > 0 {
		t.Errorf("of a later burst it refused %d, and %d timed out", s.refused, s.timedOut)
	}
}

func TestALongQueueRefusesNobodyWhoWouldBeServed(t *testing.T) {
	for name, traffic := range map[string]func(*shop){
		"a burst":       func(s *shop) { s.come(1600) },
		"a closed loop": func(s *shop) { s.come(1600); s.run(time.Minute, 2, 2) },
		"a stall":       func(s *shop) { s.run(5*time.Second, 3, 0); s.run(20*time.Second, 3, 4) },
		"a failover":    func(s *shop) { s.come(8000); s.run(2*time.Second, 10, 1); s.run(5*time.Second, 10, 100) },
	} {
		s := newShop()
		traffic(s)
		if s.run(20*time.Second, 1, 2); s.refused+s.timedOut > 0 {
			t.Errorf("%s: %d were refused, and %d timed out", name, s.refused, s.timedOut)
		}
	}
}
