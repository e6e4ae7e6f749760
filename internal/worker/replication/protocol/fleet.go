package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
)

// A Worker is one member of the fleet, as the coordinator last described it.
type Worker = placement.Worker

type fleet struct {
	workers  map[string]Worker
	removed  map[string]bool
	slow     map[string]bool
	crawling map[string]time.Duration // since when this worker has known that
	tooNear  placement.Bound
	buddies  []string
	relays   []string // the buddies, and in a small fleet the workers beside this one too

	draining bool // this worker is
}

func newFleet(self, domain string, workers []Worker, removed []string) fleet {
	f := fleet{workers: make(map[string]Worker, len(workers)), removed: map[string]bool{}, slow: map[string]bool{}}
	for _, name := range removed {
		f.removed[name] = true
	}
	var others []Worker
	for _, w := range workers {
		f.workers[w.Name] = w
		if w.Slow {
			f.slow[w.Name] = true
		}
		if w.Name != self && !f.removed[w.Name] {
			others = append(others, w)
		}
	}
	f.draining = f.workers[self].Draining || f.removed[self]
	this := Worker{Name: self, Domain: domain}
	f.tooNear, f.buddies = placement.TooNear(this, others), placement.Buddies(this, others)
	f.relays = slices.Clone(f.buddies)
	for _, w := range others {
		if len(f.relays) < placement.MaxBuddies && !slices.Contains(f.relays, w.Name) {
			f.relays = append(f.relays, w.Name)
		}
	}
	return f
}

// noteCrawling keeps the times that an earlier description had.
func (f *fleet) noteCrawling(workers []Worker, earlier fleet, now time.Duration) {
	f.crawling = map[string]time.Duration{}
	for _, w := range workers {
		if since, known := earlier.crawling[w.Name]; w.Crawls && known {
			f.crawling[w.Name] = since
		} else if w.Crawls {
			f.crawling[w.Name] = now
		}
	}
}

func (f *fleet) crawls(worker string) bool {
	_, crawls := f.crawling[worker]
	return crawls
}

// eligible says whether a worker can be a standby. Heartbeats decide, not the coordinator's sessions,
// so losing the coordinator replaces nobody.
func (n *Node) eligible(worker string) bool {
	return !n.fleet.workers[worker].Draining && !n.down(worker)
}

// candidates describes those of the workers that can be standbys. A crowded one can only stay one.
func (n *Node) candidates(workers []string, staying bool, except []string) (found []placement.Candidate) {
	for _, name := range workers {
		w, known := n.fleet.workers[name]
		if !known || name == n.cfg.Name || slices.Contains(except, name) || !n.eligible(name) {
			continue
		}
		if seen := n.env.Health.Watch(name); staying || !seen.Crowded {
			// No lease would wait for such a one to attach, and new copies would fill its link again. So it is as poor a choice as one that flaps.
			tooLate := !staying && w.Slow && (seen.RoundTrip > attachGrace || seen.Stalled)
			found = append(found, placement.Candidate{Worker: w, Outsider: !slices.Contains(n.fleet.buddies, name), Flapping: seen.Flapping || tooLate, Standing: seen.Standing})
		}
	}
	return found
}

// placer returns what this worker now goes by in choosing standbys.
func (n *Node) placer(except []string) placement.Writer {
	return placement.Writer{
		Domain: n.cfg.Domain, Want: n.cfg.Standbys, Buddies: n.candidates(n.fleet.buddies, false, except),
		TooNear: n.fleet.tooNear, Pairs: n.now >= n.regroups.pairFrom,
	}
}

// holders returns those of a lease's members that could stand by under the next, its standbys before its writer.
func (n *Node) holders(members []lease.Member, except []string) []placement.Candidate {
	names := make([]string, len(members))
	for i := range members {
		names[i] = members[(i+1)%len(members)].Node
	}
	return n.candidates(names, true, except)
}

// pick chooses standbys for a tenant. One that is among the members before keeps its replica's id.
func (n *Node) pick(tenant string, before []lease.Member, except []string) (picked []lease.Member) {
	for _, c := range n.placer(except).Standbys(tenant, n.holders(before, except)) {
		member := lease.Member{Node: c.Name}
		if i := slices.IndexFunc(before, func(m lease.Member) bool { return m.Node == c.Name }); i >= 0 {
			member = before[i]
		}
		picked = append(picked, member)
	}
	return picked
}

// notePaired finds out whether both standbys could be lost with a domain that this worker isn't in. Each review asks
// again, since one that restarts under a new domain may be picked before the coordinator has told of that.
func (t *Tenure) notePaired() {
	workers := t.node.fleet.workers
	t.paired = len(t.standbys) == 2 && placement.Paired(t.node.cfg.Domain, workers[t.standbys[0].node].Domain, workers[t.standbys[1].node].Domain)
}
