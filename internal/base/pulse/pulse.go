// Package pulse times a process's periodic chores, so that they share their wake-ups.
//
// To wake an idle process costs far more than most chores do. Here every period starts at the same
// instant, so chores whose periods are multiples of one another come due together.
package pulse

import (
	"context"
	"iter"
	"time"
)

// origin is the process's own, so that a fleet's chores don't fall in step.
var origin = time.Now()

// Every yields the time at which each period was due, until ctx ends. It skips those that pass while the caller is busy.
func Every(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return Varying(ctx, func() time.Duration { return period })
}

// Varying is [Every] with a period that is asked for before each wait.
func Varying(ctx context.Context, next func() time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(time.Hour)
		defer timer.Stop()
		for {
			now, period := time.Now(), next()
			// The origin lies in the future of a test's fake clock.
			wait := period - (now.Sub(origin)%period+period)%period
			timer.Reset(wait)
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			if !yield(now.Add(wait)) {
				return
			}
		}
	}
}
