package delivery

import (
	"time"

	"paddock/internal/clients/picker"
)

// nearbyDraws is how many workers are compared. In three zones, one of them is in this one 19 times in 20.
const nearbyDraws = 8

// nearby takes the worker that was drawn for a request with no route, and returns one in this zone if the round trips show that it isn't.
// A cold tenant then opens here. Only a much nearer one will do, so a proxy that has measured few workers doesn't send them all its wakes.
func (s *Sender) nearby(drawn *picker.Worker, r *Request) *picker.Worker {
	now := time.Now()
	return nearest(drawn, func() *picker.Worker { return s.workers.Pick("") }, func(w *picker.Worker) (time.Duration, bool) {
		return s.roundTrip(&s.waysTo(w).indirect, r, now)
	})
}

func nearest[Worker any](best Worker, draw func() Worker, roundTrip func(Worker) (_ time.Duration, known bool)) Worker {
	least, known := roundTrip(best)
	for draws := 1; known && draws < nearbyDraws; draws++ {
		other := draw()
		if trip, known := roundTrip(other); known && isNearer(trip, least) {
			best, least = other, trip
		}
	}
	return best
}

// isNearer says whether one round trip is so much shorter than another that the two end in different zones.
func isNearer(distance, than time.Duration) bool { return than-distance > max(distance, muchNearer) }
