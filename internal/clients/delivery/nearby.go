package delivery

import (
	"time"

	"paddock/internal/clients/picker"
)

// nearbyDraws is how many workers are compared. In three zones, one of them is in this one 19 times in 20.
const nearbyDraws = 8

// nearby takes the worker that was drawn for a request with no route, and returns one in this zone if the round trips show that it isn't.
// A cold tenant then opens here. Only a much nearer one will do, so a proxy that has measured few workers doesn't send them all its wakes.
func (s *Sender) nearby(best *picker.Worker, r *Request) *picker.Worker {
	least, known := s.distance(best, r)
	for draws := 1; known && draws < nearbyDraws; draws++ {
		other := s.workers.Pick("")
		if distance, known := s.distance(other, r); known && isNearer(distance, least) {
			best, least = other, distance
		}
	}
	return best
}

func (s *Sender) distance(w *picker.Worker, r *Request) (_ time.Duration, known bool) {
	if s.verdictTimer == nil {
		return 0, false
	}
	if conn := s.sharedTo(&s.waysTo(w).indirect, r.Token, 0); conn != nil {
		return conn.Distance(time.Now())
	}
	return 0, false
}

// isNearer says whether one round trip is so much shorter than another that the two end in different zones.
func isNearer(distance, than time.Duration) bool { return than-distance > max(distance, muchNearer) }
