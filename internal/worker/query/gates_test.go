package query

import (
	"testing"
	"time"
)

func TestTheGateIsDeepOnlyWhileNoWorkerHasClients(t *testing.T) {
	t.Parallel()
	const cores = 4
	f := &Fleet{Config: Config{Cores: cores, HasClients: func() bool { return false }, Latency: func() time.Duration { return 0 }}, gates: newGates(cores)}
	s := &batchRun{Fleet: f, batch: new(batch)}
	sizeAfterReads := func(took time.Duration) float64 {
		for range 300 {
			turn, err := f.reading.Enter(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			s.leave(turn, time.Now().Add(-took))
		}
		return f.reading.Size()
	}
	const instant = -time.Hour // however slow this machine is
	for _, step := range []struct {
		name   string
		took   time.Duration
		before func()
		deep   bool
	}{
		{"alone", instant, func() {}, true},
		{"with long SQL", time.Second, func() {}, false},
		{"alone again", instant, func() {}, true},
		{"beside another worker's clients", instant, func() { s.Clients = true }, false},
	} {
		step.before()
		if size := sizeAfterReads(step.took); step.deep && size < 100 || !step.deep && size > cores {
			t.Fatalf("%s, %.1f tenants may be under way", step.name, size)
		}
	}
}
