package pace

import (
	"sync/atomic"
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

// Clients is the strain that this process's gates give way to. There is one, since they all share its cores, disk and network.
var Clients Strain

// A Strain says which ranks of work are being kept waiting. For open tenants, that is to wait longer than they usually do,
// whatever for. It is safe for concurrent use, and never blocks.
type Strain struct {
	until [ranks]atomic.Int64 // Unix nanoseconds

	noting        atomic.Bool // whoever sets it has the rest
	recent, usual float64
	notedAt       time.Time
}

// Note takes in a wait of an open tenant's that has just ended. All must be for the same kind of thing, such as a commit.
// Of those that end at the same instant, one will do.
func (s *Strain) Note(wait time.Duration) {
	if s.noting.Swap(true) {
		return
	}
	defer s.noting.Store(false)
	sample, now := float64(min(wait, longestWait)), time.Now()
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
		s.Raise(Open)
	}
}

// Raise says that work of a rank is being kept waiting now.
func (s *Strain) Raise(r Rank) { s.until[r].Store(time.Now().Add(strainLasts).UnixNano()) }

// Outcome returns what work of a rank has shown if it ends now: it is felt while any higher rank is strained.
func (s *Strain) Outcome(r Rank) Outcome {
	for now := time.Now().UnixNano(); r < Open; r++ {
		if left := time.Duration(s.until[r+1].Load() - now); 0 < left && left <= 2*strainLasts { // the clock may have been set back
			return Felt
		}
	}
	return Unfelt
}
