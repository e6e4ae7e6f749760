package health

import "paddock/internal/base/placement"

// Behind a link that loses many packets, a worker falls silent all the time, while TCP waits to send again. But that seldom
// lasts for a lapse. Nor does the worker go out for being slow, unless a whole zone's work fits into the others' spare cores.
// So its partners count it as one that flaps, if their packets to others arrive.

const (
	// heavyLoss is more than TCP loses by filling a link.
	heavyLoss = 0.08
	// A sample has at least samplePackets, and covers at least a window.
	samplePackets = 20
)

// losses is what has become of the packets to one partner.
type losses struct {
	sent, lost int64 // in this sample
	lossy      int   // samples, up to convincing, less those that weren't
}

// Sent notes how many packets have gone to a node, and how many of those were lost.
func (t *Table) Sent(node string, packets, lost int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[node]; p != nil && p.partner != nil {
		p.partner.sent += packets
		p.partner.lost += lost
	}
}

// noteLosses ends a window, of which own are the vitals. It needs the mutex.
func (t *Table) noteLosses(own Vitals) {
	for _, p := range t.partners {
		switch {
		case p.Down: // it loses them all, and may come back for good
		case p.sent < samplePackets:
			continue
		case float64(p.lost) < heavyLoss*float64(p.sent), t.peer(p.name).told.fillsLinks(own):
			p.lossy = max(p.lossy-1, 0)
		default:
			if p.lossy = min(p.lossy+1, convincing); p.lossy == convincing && t.reachesOthers(p) {
				p.lapses.steadyAt = t.tickAt + SteadyAfter
			}
		}
		p.sent, p.lost = 0, 0
	}
}

// reachesOthers says whether packets arrive at two thirds of the partners that needn't fail with p, and are no nearer.
func (t *Table) reachesOthers(p *partner) bool {
	self, lossy := t.domainOf(t.self), t.domainOf(p.name)
	others, reached := 0, 0
	for _, o := range t.partners {
		other := t.domainOf(o.name)
		if o.Down || placement.Within(other, placement.Branch(self, lossy)) || placement.Nearness(self, other) > placement.Nearness(self, lossy) {
			continue
		}
		if others++; o.lossy == 0 {
			reached++
		}
	}
	return others > 0 && 3*reached >= 2*others
}
