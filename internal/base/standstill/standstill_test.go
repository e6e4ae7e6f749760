package standstill

import (
	"testing"
	"time"
)

func TestWorkWaitsUntilTheProcessHasRunForAMomentAfterEachStandstill(t *testing.T) {
	const ms = time.Millisecond
	var w watch
	var now time.Duration
	for i, step := range []struct{ passed, want time.Duration }{
		{100 * ms, 0}, {300 * ms, 0}, {ms, 0},
		{700 * ms, moment}, {10 * ms, moment - 10*ms}, {700 * ms, moment}, {10 * ms, moment - 10*ms}, {moment, 0}, {100 * ms, 0},
	} {
		if now += step.passed; w.look(now) != step.want {
			t.Errorf("at step %d it waits %v, want %v", i, w.look(now), step.want)
		}
	}
}
