package worker

import (
	"testing"
	"time"
)

func TestACrowdIsASurgeOnlyUntilItIsUsual(t *testing.T) {
	s := surge{usual: 150}
	for _, step := range []struct {
		goroutines int
		lasting    time.Duration
		want       bool
	}{
		{400, time.Second, false},
		{8000, 4 * time.Second, true},
		{8000, 4 * time.Second, false},
		{150, time.Minute, false},
		{1000, surgeSample, true},
		{150, surgeSample, false},
	} {
		var got bool
		for range step.lasting / surgeSample {
			got = s.observe(step.goroutines)
		}
		if got != step.want {
			t.Errorf("after %v of %d goroutines, surge is %v", step.lasting, step.goroutines, got)
		}
	}
}
