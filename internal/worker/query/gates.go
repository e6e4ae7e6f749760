package query

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
)

// A cold read costs a quarter less CPU among a hundred than among ten, since their calls to storage share packets. But that
// queue stands before every client too, and a gate narrows only once they have felt it. So it is allowed only while no worker has clients.
// journal/queries.md has the figures.
const (
	// For each core, so many cold tenants may be under way.
	leastWidth, widthBesideClients, widthAlone = 1.0 / 16, 0.25, 32
	// clientsStay is how long after a sign of clients more are expected.
	clientsStay = 2 * time.Second
	// A read that takes slowRead, beside its waits for storage, gains nothing from company.
	slowRead = 50 * time.Millisecond
	// nearStorage is the latency for which those widths hold. Further away, a read mostly waits.
	nearStorage = 500 * time.Microsecond
)

// gates keep all of a worker's queries below the tenants' own traffic.
type gates struct {
	reading   *pace.Gate // cold tenants
	asking    *pace.Gate // writers, which may have to wake theirs
	clientsAt atomic.Pointer[time.Time]
}

func newGates(cores float64) *gates {
	return &gates{
		reading: pace.NewGate(pace.Config{Limits: pace.Limits{Floor: cores * leastWidth, Usual: cores * widthBesideClients, Ceiling: cores * widthAlone}}),
		asking:  pace.NewGate(pace.Config{Limits: pace.Limits{Floor: max(cores/2, 2), Usual: 2 * cores, Ceiling: cores * widthAlone}}),
	}
}

func (g *gates) noteClients(seen bool) {
	if seen {
		g.clientsAt.Store(new(time.Now()))
	}
}

// besideClients says whether this worker has clients, or has lately heard that another has.
func (f *Fleet) besideClients() bool {
	at := f.clientsAt.Load()
	return f.HasClients() || at != nil && time.Since(*at) < clientsStay
}

// width returns how many cold tenants may be under way for each core, after one that took so long.
func width(clients, scanned bool, took, latency time.Duration) float64 {
	distance := max(1, float64(latency)/float64(nearStorage))
	if scanned { // which keeps its core for several times as long
		distance = max(0.5, distance/4)
	}
	switch {
	case took > slowRead+20*latency:
		return widthBesideClients
	case clients:
		return min(widthBesideClients*distance, widthAlone)
	}
	return widthAlone
}

// leave ends a turn at the gate for reading.
func (s *batchRun) leave(turn pace.Turn, began time.Time) {
	clients := s.Clients || s.besideClients()
	size, most := s.reading.Size(), float64(s.Cores)*width(clients, s.scans.Load(), time.Since(began), s.Latency())
	if size > most {
		turn.End(pace.Felt)
		return
	}
	if !clients {
		s.reading.Widen(min(size+1, most)) // which doubles it in each round
	}
	turn.Leave()
}
