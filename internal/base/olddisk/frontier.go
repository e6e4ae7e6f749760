package olddisk

import (
	"slices"
	"time"
)

// A Frontier has enough of the heads that a worker has published that a copy of a group which lacks any of them lacks one of these.
// The last alone won't do, since storage may take heads that overlap in either order. The zero value is empty.
type Frontier struct{ heads []confirmed }

type confirmed struct {
	Landmark
	group int
	at    time.Duration
}

// Add takes a head that its group confirmed at the given time, and can't have had before since. Times are by one monotonic clock.
func (f *Frontier) Add(head Landmark, group int, since, at time.Duration) {
	f.heads = slices.DeleteFunc(f.heads, func(c confirmed) bool { return c.group == group && c.at < since })
	f.heads = append(f.heads, confirmed{head, group, at})
}

// Landmarks returns about as many as were being published at once.
func (f *Frontier) Landmarks() (all []Landmark) {
	for _, c := range f.heads {
		all = append(all, c.Landmark)
	}
	return all
}
