package pace

import (
	"sync"
	"time"
)

const (
	// Clients are strained while their recent waits are over strainFactor times the usual, plus strainSlack.
	strainFactor = 1.5
	strainSlack  = 2 * time.Millisecond
	// recentWaits is about how many make the recent figure, and longestWait is the most that one counts for.
	recentWaits = 8
	longestWait = 50 * time.Millisecond
	// The usual wait follows a fall quickly and a rise slowly, so that the work can't make its own harm usual.
	usualFalls, usualRises = time.Second, time.Minute
	// strainLasts is how long one sign of strain holds.
	strainLasts = 50 * time.Millisecond
)

// Clients is the strain that this process's lanes give way to. There is one, since they all share its cores, disk and network.
var Clients Strain

// A Strain says whether clients wait longer than they usually do, whatever for. It is safe for concurrent use.
type Strain struct {
	mu            sync.Mutex
	recent, usual float64
	notedAt       time.Time
	until         time.Time
}

// Note takes in a wait of a client's that has just ended. All must be for the same kind of thing, such as a commit.
func (s *Strain) Note(wait time.Duration) {
	sample := float64(min(wait, longestWait))
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.notedAt.IsZero() {
		s.recent, s.usual = sample, sample
	}
	s.recent += (sample - s.recent) / recentWaits
	memory := usualRises
	if s.recent < s.usual {
		memory = usualFalls
	}
	s.usual += (s.recent - s.usual) * float64(min(now.Sub(s.notedAt).Abs(), usualFalls)) / float64(memory)
	s.notedAt = now
	if s.recent > strainFactor*s.usual+float64(strainSlack) {
		s.until = now.Add(strainLasts)
	}
}

// Raise says that clients are strained now, whatever their waits.
func (s *Strain) Raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Now().Add(strainLasts)
}

// Outcome returns what a step that ends now has shown.
func (s *Strain) Outcome() Outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.until) {
		return Felt
	}
	return Unfelt
}
