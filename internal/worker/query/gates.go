package query

import "paddock/internal/base/pace"

// gates keep all of a worker's queries below its tenants' own traffic.
type gates struct {
	reading *pace.Gate // cold tenants
	asking  *pace.Gate // writers, which may have to wake theirs
}

// distance is how many times as many tenants must be under way, where each mostly waits for storage.
const distance = 8

func newGates(cores int, distant bool) gates {
	width := float64(cores)
	if distant {
		width *= distance
	}
	return gates{
		reading: pace.NewGate(pace.Config{Limits: pace.Limits{Floor: width / 8, Usual: width, Ceiling: 4 * width}}),
		asking:  pace.NewGate(pace.Config{Limits: pace.Limits{Floor: max(width/2, 2), Usual: 2 * width, Ceiling: 16 * width}}),
	}
}
