package peer

import (
	"errors"
	"sync"
	"time"
)

// A process that is put back to a snapshot of its machine has forgotten what it acknowledged, and can't know that. Its peers can:
// its connections break, and it greets them younger than its pings have been. A pause makes no process younger.

var errRewound = errors.New("it is a process that has been put back to a snapshot")

// An age is the greatest that one process of a peer has told.
type age struct {
	start uint64

	mu            sync.Mutex
	told, heardAt time.Duration
	rewound       bool
}

func (a *age) hear(told, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if told > a.told {
		a.told, a.heardAt = told, now
	}
}

// checkAge takes the age, if any, that the current start had at some moment after began.
func (s *starts) checkAge(start uint64, told, began time.Duration) (*age, error) {
	if s.age == nil || s.age.start != start {
		s.age = &age{start: start}
	}
	a := s.age
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.rewound = a.rewound || told != 0 && told < a.told && a.heardAt < began; a.rewound {
		return nil, errRewound
	}
	return a, nil
}
