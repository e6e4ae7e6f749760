package query

import "paddock/internal/base/pace"

// lanes keep all of a worker's queries below its tenants' own traffic.
type lanes struct {
	reading *pace.Lane // cold tenants
	asking  *pace.Lane // writers, which may have to wake theirs
}

// distance is how many times as many tenants must be under way, where each mostly waits for storage.
const distance = 8

func newLanes(cores int, distant bool) lanes {
	width := float64(cores)
	if distant {
		width *= distance
	}
	return lanes{
		reading: pace.NewLane(pace.Limits{Floor: width / 8, Usual: width, Ceiling: 4 * width}, 0),
		asking:  pace.NewLane(pace.Limits{Floor: max(width/2, 2), Usual: 2 * width, Ceiling: 16 * width}, 0),
	}
}
