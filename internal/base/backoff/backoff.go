// Package backoff spaces out the tries of something that fails.
package backoff

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"paddock/internal/base/ctxtime"
)

// A Policy doubles its pause from First to Last. Each pause is drawn from its upper half, so that
// those who failed together try again apart, and none tries again at once.
type Policy struct {
	First, Last time.Duration
	Budget      time.Duration // no try begins later than this after the first; 0 leaves that to the context
}

// Within returns the policy with that budget.
func (p Policy) Within(budget time.Duration) Policy {
	p.Budget = budget
	return p
}

// Pause returns how long to wait after so many failures in a row, at least one.
func (p Policy) Pause(failures int) time.Duration { return p.Draw(failures, rand.Int64N) }

// Draw is Pause for code that must be repeatable. random is like [rand.Int64N].
func (p Policy) Draw(failures int, random func(int64) int64) time.Duration {
	pause := p.First
	for ; failures > 1 && pause < p.Last; failures-- {
		pause *= 2
	}
	half := min(pause, p.Last) / 2
	return half + time.Duration(random(int64(half)+1))
}

// Tries yields the number of failures so far: 0 at once, and the next after each pause, until ctx
// ends or the budget is spent.
func (p Policy) Tries(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		began := time.Now()
		for failures := 0; yield(failures); failures++ {
			pause := p.Pause(failures + 1)
			if p.Budget > 0 && time.Since(began)+pause > p.Budget || !ctxtime.Sleep(ctx, pause) {
				return
			}
		}
	}
}
