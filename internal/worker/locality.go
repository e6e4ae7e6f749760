package worker

import (
	"cmp"
	"sync/atomic"
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/pulse"
)

const weighZoneEvery = 250 * time.Millisecond

// locality says which homes should open the cold tenants that this worker is asked for, ahead of the others.
type locality struct {
	homes atomic.Pointer[[]placement.Worker]
	local atomic.Pointer[map[string]bool] // empty while the zone has no room
}

func (l *locality) near(home string) bool {
	local := l.local.Load()
	return local != nil && (*local)[home]
}

// weighZone keeps that up to date, until the worker ends.
func (w *worker) weighZone() {
	self := placement.Worker{Name: w.Node.Name, Domain: w.Node.Domain}
	for range pulse.Every(w.ctx, weighZoneEvery) {
		homes, local := *w.locality.homes.Load(), map[string]bool{}
		if writing, standing := w.replicator.Counts(); placement.OpensLocally(self, homes, writing, standing, cmp.Or(w.Standbys, 2)) {
			for _, home := range homes {
				local[home.Name] = placement.Nearness(home.Domain, self.Domain) > 0
			}
		}
		w.locality.local.Store(&local)
	}
}
