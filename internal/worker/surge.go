package worker

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"paddock/internal/base/pulse"
)

const (
	// A surge is this many goroutines more than twice the usual number, which is an average over usualOver.
	surgeGoroutines = 256
	usualOver       = 8 * time.Second
	surgeSample     = 25 * time.Millisecond
	surgeGCPercent  = 1000
)

// A surge is a sudden crowd of goroutines, such as the requests that wait for a failed worker's tenants.
type surge struct{ usual float64 }

// observe takes the number of goroutines, every surgeSample, and says whether there is a surge.
func (s *surge) observe(goroutines int) bool {
	s.usual += (float64(goroutines) - s.usual) * surgeSample.Seconds() / usualOver.Seconds()
	return float64(goroutines) > 2*s.usual+surgeGoroutines
}

// collectAfterSurges puts off collections during a surge, as far as the heap's limit allows. What it allocates
// is mostly still in use, so they would free little, and stall every request when the cores are fullest.
func collectAfterSurges() {
	s, surging := surge{usual: float64(runtime.NumGoroutine())}, false
	for range pulse.Every(context.Background(), surgeSample) {
		was := surging
		surging = s.observe(runtime.NumGoroutine())
		switch {
		case surging && !was:
			debug.SetGCPercent(surgeGCPercent)
		case was && !surging:
			runtime.GC() // first, since a collection that starts past its goal makes every allocation wait for it
			debug.SetGCPercent(gcPercent)
		}
	}
}
