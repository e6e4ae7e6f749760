package watermark

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/placement"
)

const (
	// fanOut is how many workers trade gossip with one. Two levels below the root hold 1,056.
	fanOut = 32
	// MaxNeighbours is the most workers that one asks for their marks.
	MaxNeighbours = 8
)

// A Worker is one that is up.
type Worker struct {
	Name, Domain string
	Prompt       bool // it is neither slow nor leaving
}

// A Topology is the few others with which a worker trades marks, so that neither its connections nor its calls grow with the fleet.
type Topology struct {
	Workers    int      // itself included
	Parent     string   // in a tree of all, in order of name; "" at the root
	Relays     bool     // it has both a parent and children
	Neighbours []string // the same for as long as they are up
	// Mirrors are the neighbours that may take its frontier, in the order in which to try them: those that are least likely to fail with it first.
	Mirrors []string
}

// NewTopology takes the others in order of name.
func NewTopology(self Worker, others []Worker) *Topology {
	t := &Topology{Workers: len(others) + 1}
	if place, _ := slices.BinarySearchFunc(others, self.Name, func(w Worker, name string) int { return cmp.Compare(w.Name, name) }); place > 0 {
		t.Parent, t.Relays = others[(place-1)/fanOut].Name, place*fanOut+1 < t.Workers
	}
	seed := xxh3.HashString(self.Name)
	others = slices.SortedFunc(slices.Values(others), func(a, b Worker) int {
		return cmp.Compare(xxh3.HashStringSeed(a.Name, seed), xxh3.HashStringSeed(b.Name, seed))
	})
	var near []string
	for _, w := range others[:min(len(others), MaxNeighbours)] {
		switch t.Neighbours = append(t.Neighbours, w.Name); {
		case !w.Prompt:
		case placement.Zone(w.Domain) != placement.Zone(self.Domain):
			t.Mirrors = append(t.Mirrors, w.Name)
		case w.Domain != self.Domain:
			near = slices.Insert(near, 0, w.Name)
		default:
			near = append(near, w.Name)
		}
	}
	t.Mirrors = append(t.Mirrors, near...)
	return t
}
