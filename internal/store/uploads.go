package store

import (
	"time"

	"paddock/internal/base/pace"
)

// uploadLimits bound one client's uploads to one group. Its stores pass each file on over the same
// network, so once the workers fill that, no upload succeeds, and their retries keep it full.
// With a thousand workers, even one upload each can be too many.
var uploadLimits = pace.Limits{Floor: 1.0 / 16, Usual: 2, Ceiling: 64}

// Unhurried uploads are small, and spend their time waiting for each other. So they have a gate of their own.
var unhurriedLimits = pace.Limits{Floor: 1.0 / 4, Usual: 16, Ceiling: 64}

const unhurriedBytes = 64 << 10

func (s *stores) uploadGate(group []string, q *request) *pace.Gate {
	gates, limits := &s.uploads, uploadLimits
	if q.unhurried {
		gates, limits = &s.unhurried, unhurriedLimits
	}
	return gates.of(group, func() *pace.Gate { return pace.NewGate(pace.Config{Limits: limits}) })
}

const congestedPatience = 4 * time.Second

// uploadPatience is how long an upload keeps to one store. On a full network every store seems slow, and
// a copy to the next would only add to that.
func uploadPatience(gate *pace.Gate) time.Duration {
	if gate.Size() < uploadLimits.Usual {
		return congestedPatience
	}
	return 0
}

// uploadOutcome judges by the upload's own time, since one worker's clients can't show what a whole fleet does to a group.
func uploadOutcome(q *request, took time.Duration, failed bool) pace.Outcome {
	switch {
	case failed:
		return pace.Failed
	case took > q.allowance():
		return pace.Felt
	}
	return pace.Unfelt
}
