package nemesis

import (
	"testing"
	"time"
)

func TestOnlyAWorkerThatComesAndGoesMayStayOutLong(t *testing.T) {
	var p probation
	for _, step := range []struct {
		at   time.Duration
		slow bool
		due  time.Duration
	}{{10, true, 80}, {30, true, 80}, {55, false, 80}, {70, true, 400}, {90, true, 400}} {
		p.observe(step.slow, step.at*time.Second)
		if p.due() != step.due*time.Second {
			t.Errorf("at %d s it is due back at %v", step.at, p.due())
		}
	}
}
