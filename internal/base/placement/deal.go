package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// If each worker drew its buddies alone, some would be drawn twice as often as others, and inherit twice their share
// of a failed zone. So the workers of each zone are dealt out to those of each other zone. Every worker
// works out the same deal from the list of the fleet. Workers that disagree cost only evenness.

// dealtTo returns the workers that self should prefer as buddies. Those that are down or draining
// take part in the deal, so that a failure or a restart changes nobody else's.
//
// With each name goes the domain to spread it by. Those that no one rack of their zone holds all of are spread
// well enough, so each counts as a rack of its own.
func dealtTo(self Worker, fleet []Worker) map[string]string {
	dealt := map[string]string{}
	for level := range Nearness(self.Domain, self.Domain) {
		own, branches := []*hand{newHand(self)}, map[string][]*hand{}
		for _, w := range fleet {
			switch near := Nearness(self.Domain, w.Domain); {
			case w.Name == self.Name:
			case near > level:
				own = append(own, newHand(w))
			case near == level:
				branch := Branch(self.Domain, w.Domain)
				branches[branch] = append(branches[branch], newHand(w))
			}
		}
		if len(own) == 1 {
			break // it shares with nobody
		}
		for branch, others := range branches {
			deal(own, others, (MaxBuddies+len(branches)-1)/len(branches))
			buddies := own[0].with
			spread := slices.ContainsFunc(buddies, func(b *hand) bool { return Nearness(b.Domain, buddies[0].Domain) == level+1 })
			for i, b := range buddies {
				if dealt[b.Name] = b.Domain; spread && b.Domain != branch {
					dealt[b.Name] = fmt.Sprint(branch, "/ ", i) // no real level begins with a space
				}
			}
		}
	}
	return dealt
}

// A hand is one worker in a deal.
type hand struct {
	Worker
	hash uint64
	with []*hand // on the other side
}

func newHand(w Worker) *hand { return &hand{Worker: w, hash: xxh3.HashString(w.Name)} }

// A pair is a writer and its buddy.
type pair struct{ writer, buddy *hand }

// score is the same from both sides, so between zones of one size all buddies are mutual.
func (p pair) score() uint64 { return mix(p.writer.hash + p.buddy.hash) }

func (p pair) made() bool { return slices.Contains(p.writer.with, p.buddy) }

func (p pair) join() {
	p.writer.with, p.buddy.with = append(p.writer.with, p.buddy), append(p.buddy.with, p.writer)
}

func (p pair) part() {
	p.writer.with = slices.DeleteFunc(p.writer.with, func(h *hand) bool { return h == p.buddy })
	p.buddy.with = slices.DeleteFunc(p.buddy.with, func(h *hand) bool { return h == p.writer })
}

func compareScores(a, b pair) int { return cmp.Compare(a.score(), b.score()) }

// deal gives each writer so many of the buddies. No buddy gets more writers than that until all have as many.
func deal(writers, buddies []*hand, each int) {
	for _, h := range slices.Concat(writers, buddies) {
		h.with = nil
	}
	wanted := min(each, len(buddies))
	for most := each; len(below(writers, wanted)) > 0; most++ {
		pairBest(writers, buddies, wanted, most)
		for exchange(writers, below(writers, wanted), below(buddies, most)) { //nolint:revive // the condition does the work
		}
	}
}

// below returns the hands that are in fewer pairs than limit.
func below(hands []*hand, limit int) []*hand {
	return slices.DeleteFunc(slices.Clone(hands), func(h *hand) bool { return len(h.with) >= limit })
}

// pairBest goes through all pairs by their scores, and makes those for which both ends have room. One more worker
// then displaces only a few others. It takes the scores in growing bands, since the first fill nearly all hands.
func pairBest(writers, buddies []*hand, wanted, most int) {
	for shift := 8; shift >= 0; shift -= 2 {
		writers, buddies = below(writers, wanted), below(buddies, most)
		var band []pair
		for _, w := range writers {
			for _, b := range buddies {
				if p := (pair{w, b}); p.score() <= math.MaxUint64>>shift && !p.made() {
					band = append(band, p)
				}
			}
		}
		slices.SortFunc(band, compareScores)
		for _, p := range band {
			if len(p.writer.with) < wanted && len(p.buddy.with) < most {
				p.join()
			}
		}
	}
}

// exchange finds a place for a writer and a buddy that both have room, but have each other already: it parts
// another pair, and gives an end to each. It says whether it could.
func exchange(writers, wanting, free []*hand) bool {
	if len(wanting) == 0 || len(free) == 0 {
		return false
	}
	byHash := func(a, b *hand) int { return cmp.Compare(a.hash, b.hash) }
	writer, buddy := slices.MinFunc(wanting, byHash), slices.MinFunc(free, byHash)
	var fit []pair
	for _, w := range writers {
		for _, b := range w.with {
			if !(pair{w, buddy}).made() && !(pair{writer, b}).made() {
				fit = append(fit, pair{w, b})
			}
		}
	}
	if len(fit) == 0 {
		return false
	}
	worst := slices.MaxFunc(fit, compareScores)
	worst.part()
	pair{worst.writer, buddy}.join()
	pair{writer, worst.buddy}.join()
	return true
}
