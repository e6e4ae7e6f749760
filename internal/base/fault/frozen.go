//go:build faults

package fault

import (
	"sync"
	"time"
)

// frozenAfter is the shortest time without a look at the clock that counts as a pause. A node looks each time that it reads its plan.
const frozenAfter = 3 * planEvery

var frozen struct {
	sync.Mutex
	lookedAt time.Time
	total    time.Duration
}

// timeFrozen returns for how long the process has been paused under [Plan.FreezesClock]. It finds that out by itself, since
// it would run for a moment before it could be told.
func timeFrozen() time.Duration {
	frozen.Lock()
	defer frozen.Unlock()
	now := time.Now()
	if gap := now.Sub(frozen.lookedAt); gap > frozenAfter && plan.Load().FreezesClock && !frozen.lookedAt.IsZero() {
		frozen.total += gap
	}
	frozen.lookedAt = now
	return frozen.total
}

// Elapsed reads a monotonic clock. A test may have it stand still while the process is paused, as in a frozen virtual machine.
func Elapsed(read func() time.Duration) time.Duration {
	for {
		if before, now := timeFrozen(), read(); timeFrozen() == before {
			return now - before
		}
	}
}
