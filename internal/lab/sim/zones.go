package sim

import (
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/placement"
)

// domainOf returns the failure domain of the worker with that number.
func (w *world) domainOf(worker int) string {
	if w.Zones == 0 {
		return fmt.Sprint("d", worker%w.Domains)
	}
	return fmt.Sprintf("z%d/d%d", worker%w.Zones, worker%w.Domains)
}

func (w *world) storesIn(zone int) (all []*process) {
	for i := zone % 3; i < len(w.stores); i += 3 {
		all = append(all, &w.stores[i].process)
	}
	return all
}

// zone returns the workers and the stores of one of three zones.
func (w *world) zone(z int) []*process {
	all := w.storesIn(z)
	for i := z % 3; i < len(w.workers); i += 3 {
		all = append(all, &w.workers[i].process)
	}
	return all
}

// part cuts the link between two zones.
func (w *world) part(a, b, ways int, d time.Duration) {
	w.logf("FAULT zones %d and %d lose each other", a%3, b%3)
	for _, p := range w.zone(a) {
		for _, q := range w.zone(b) {
			w.sever(p, q, ways, d)
		}
	}
}

// silence cuts a zone off from the other two. Clients still reach it.
func (w *world) silence(z int, d time.Duration) {
	w.part(z, z+1, 3, d)
	w.part(z, z+2, 3, d)
}

// flap silences a zone for about a second at a time, until the faults end.
func (w *world) flap(z int) {
	if !w.calm {
		w.silence(z, 800*time.Millisecond+w.upTo(600*time.Millisecond))
		w.after(2*time.Second+w.upTo(time.Second), func() { w.flap(z) })
	}
}

// partThenKill cuts the link between the zones of a lease's standbys, lets one of them fall behind, and kills the writer.
func (w *world) partThenKill(members []*worker) {
	writer := &members[0].process
	w.part(slices.Index(w.workers, members[1]), slices.Index(w.workers, members[2]), 1+w.rand.IntN(3), time.Minute)
	w.after(w.upTo(3*time.Second), func() {
		w.block(writer, &oneOf(w.rand, members[1:]...).process, time.Second)
		w.after(300*time.Millisecond, func() {
			w.logf("FAULT kill %s", writer.name)
			w.victims = append(w.victims, writer.name)
			w.restartAfter(writer, time.Minute)
		})
	})
}

// expectZones fails unless, at the end of the faults, each open tenant has three members, of which the standbys are
// outside the writer's zone, in so many zones in all, and none in the zone without.
func (w *world) expectZones(zones int, without string) {
	w.after(w.Duration-time.Millisecond, func() {
		for _, h := range w.tenants {
			if h.ledger == nil || h.ledger.stopped {
				continue
			}
			head := h.ledger.tenure.Head()
			var in []string
			for _, m := range head.Members {
				in = append(in, placement.Zone(w.worker(m.Node).domain))
			}
			if len(in) != 3 || slices.Contains(in[1:], in[0]) || slices.Contains(in, without) || len(slices.Compact(slices.Clone(in))) != zones {
				w.fail("%s has the members %v, in %v", h.name, head.Members, in)
			}
		}
	})
}
