package cluster

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/placement"
)

const (
	// fanOut is how many workers trade rumours with one. Two levels below the root hold 1,056.
	fanOut = 32
	// lookouts is about how many workers, in a fleet of any size, look at all the groups of stores in one round.
	lookouts = 32
)

// A circle is the few others with which a worker trades marks, so that neither its connections nor its calls grow with the fleet.
type circle struct {
	view       *View
	workers    int      // that are up
	parent     string   // in a tree of those, in order of name; "" at the root
	relays     bool     // it has both a parent and children
	neighbours []string // the same for as long as they are up
	keepers    []string // those that aren't slow or leaving, any in other zones first
}

func circleOf(view *View, self string) *circle {
	var others []string
	for _, m := range view.Members {
		if m.Role == Worker && m.Up() && m.Name != self {
			others = append(others, m.Name)
		}
	}
	c := &circle{view: view, workers: len(others) + 1}
	if place, _ := slices.BinarySearch(others, self); place > 0 {
		c.parent, c.relays = others[(place-1)/fanOut], place*fanOut+1 < c.workers
	}
	seed := xxh3.HashString(self)
	slices.SortFunc(others, func(a, b string) int { return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed)) })
	c.neighbours = others[:min(len(others), askedInDoubt)]
	own, _ := view.Member(self)
	var near []string
	for _, name := range c.neighbours {
		if m, _ := view.Member(name); m.State == Up && placement.Zone(m.Domain) != placement.Zone(own.Domain) {
			c.keepers = append(c.keepers, name)
		} else if m.State == Up && m.Domain != own.Domain {
			near = slices.Insert(near, 0, name)
		} else if m.State == Up {
			near = append(near, name)
		}
	}
	c.keepers = append(c.keepers, near...)
	return c
}

// some draws up to so many neighbours.
func (c *circle) some(most int) (names []string) {
	for _, i := range rand.Perm(len(c.neighbours))[:min(len(c.neighbours), most)] {
		names = append(names, c.neighbours[i])
	}
	return names
}

// drawsLookout says whether the worker is one of this round's [lookouts].
func (c *circle) drawsLookout() bool { return rand.N(c.workers) < lookouts }

func (b *Binding) circle() *circle {
	c := b.lastCircle.Load()
	if view := b.node.View(); c == nil || c.view != view {
		c = circleOf(view, b.node.config.Name)
		b.lastCircle.Store(c)
	}
	return c
}
