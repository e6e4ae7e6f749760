package placement

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// circles is how many parts a large fleet falls into, by the workers' names. With 1,000 workers, each then needs about 90 connections.
	circles = 16
	// largeFleet is the size above which all workers can't connect to each other in a moment.
	largeFleet = 128
)

// Relays are the few workers through which one of a large fleet reaches all the others. It talks to its own
// circle itself, and to each other circle through one of that circle's members.
type Relays [circles][]string

// NewRelays returns those of the worker self, or nil if the fleet is too small to need any. They are in its
// own zone where possible, so that no request crosses twice. A change of one worker affects only those that had chosen it.
func NewRelays(self string, h *Homes) *Relays {
	if len(h.Names) <= largeFleet {
		return nil
	}
	seed, zone := xxhash.Sum64String(self), 0
	if i := slices.Index(h.Names, self); i >= 0 {
		zone = h.parts[i]
	}
	var members [circles][]int
	for i, hash := range h.hashes {
		members[hash%circles] = append(members[hash%circles], i)
	}
	members[seed%circles] = nil
	score := func(i int) uint64 { return mix(seed^h.hashes[i])>>1 | uint64(count(h.parts[i] == zone))<<63 }
	g := new(Relays)
	for circle, all := range members {
		slices.SortFunc(all, func(a, b int) int { return cmp.Compare(score(b), score(a)) })
		for _, i := range all[:min(2, len(all))] {
			g[circle] = append(g[circle], h.Names[i])
		}
	}
	return g
}

// To returns the relay for a worker, and then its deputy. Either may be that worker itself. For the own circle there is none.
func (g *Relays) To(worker string) []string { return g[xxhash.Sum64String(worker)%circles] }
