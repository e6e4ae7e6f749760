package sim

import (
	"time"

	"paddock/internal/base/timing"
)

// leaveOnlyHeartbeats ends a worker's other connections to the rest, and lets no dial succeed, until the faults end.
func (w *world) leaveOnlyHeartbeats(k *worker) {
	w.logf("FAULT %s has only its heartbeats", k.name)
	w.victims = append(w.victims, k.name)
	for _, o := range w.workers {
		if o == k {
			continue
		}
		w.beatsOnly[[2]string{k.name, o.name}], w.beatsOnly[[2]string{o.name, k.name}] = true, true
		w.after(timing.GiveUp+w.upTo(time.Second), func() {
			k.health.DialFailed(o.name)
			o.health.DialFailed(k.name)
		})
	}
}

// openLane lets a heartbeat through a link that passes nothing else.
func (w *world) openLane(from, to string) (shut func()) {
	link := [2]string{from, to}
	if !w.beatsOnly[link] {
		return func() {}
	}
	delete(w.beatsOnly, link)
	return func() { w.beatsOnly[link] = true }
}
