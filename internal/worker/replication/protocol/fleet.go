package protocol

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
)

// maxBuddies is how many workers one worker takes its standbys from. That spreads its failover over
// several, and keeps its heartbeats few and each connection busy enough for messages to share packets.
const maxBuddies = 8

// A Worker is one member of the fleet, as the coordinator last described it.
type Worker struct {
	Name, Domain string
	Up, Draining bool
	Marooned     bool // others reach storage, and it doesn't; a worker knows this only of itself
	Slow         bool // it is out of service for being slow, and is a standby only for want of another
}

type fleet struct {
	workers map[string]Worker
	removed map[string]bool
	slow    map[string]bool
	buddies []string

	draining bool // this worker is
}

func newFleet(self, domain string, workers []Worker, removed []string) fleet {
	f := fleet{workers: make(map[string]Worker, len(workers)), removed: map[string]bool{}, slow: map[string]bool{}}
	for _, name := range removed {
		f.removed[name] = true
	}
	type candidate struct {
		Worker
		score uint64
		rank  int
	}
	var candidates []candidate
	for _, w := range workers {
		f.workers[w.Name] = w
		if w.Slow {
			f.slow[w.Name] = true
		}
		if w.Name != self && w.Domain != domain && !w.Draining && !f.removed[w.Name] {
			// The score is the same from both sides, so most buddies are mutual and share a connection.
			candidates = append(candidates, candidate{Worker: w, score: xxh3.HashString(min(self, w.Name) + " " + max(self, w.Name))})
		}
	}
	f.draining = f.workers[self].Draining || f.removed[self]

	// Take one from each domain before a second from any, and workers that are up before the others.
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	taken := map[string]int{}
	for i, c := range candidates {
		candidates[i].rank = len(workers)
		if c.Up {
			candidates[i].rank = taken[c.Domain]
			taken[c.Domain]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, c := range candidates[:min(len(candidates), maxBuddies)] {
		f.buddies = append(f.buddies, c.Name)
	}
	return f
}

// eligible says whether a worker can be a standby. Heartbeats decide, not the coordinator's sessions,
// so losing the coordinator replaces nobody.
func (n *Node) eligible(worker string) bool {
	return !n.fleet.workers[worker].Draining && !n.down(worker)
}

// pick chooses standbys for a tenant, each in a failure domain of its own: first from the preferred
// members, standbys before their writer, and then from the buddies. Slow workers come last, and a crowded
// one only as a preferred member.
func (n *Node) pick(tenant string, preferred []lease.Member, except []string) (picked []lease.Member) {
	domains := []string{n.cfg.Domain}
	offer := func(m lease.Member, slow, isNew bool) {
		w, known := n.fleet.workers[m.Node]
		if known && w.Slow == slow && len(picked) < n.cfg.Standbys && m.Node != n.cfg.Name &&
			!slices.Contains(domains, w.Domain) && !slices.Contains(except, m.Node) && n.eligible(m.Node) &&
			(!isNew || !n.env.Health.Watch(m.Node).Crowded) {
			picked, domains = append(picked, m), append(domains, w.Domain)
		}
	}
	buddies, hash := n.fleet.buddies, xxh3.HashString(tenant)
	for _, slow := range []bool{false, true} {
		for i := range preferred {
			offer(preferred[(i+1)%len(preferred)], slow, false)
		}
		for i := range buddies {
			offer(lease.Member{Node: buddies[(hash%uint64(len(buddies))+uint64(i))%uint64(len(buddies))]}, slow, true)
		}
	}
	return picked
}
