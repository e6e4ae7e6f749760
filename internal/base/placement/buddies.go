package placement

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// MaxBuddies is how many workers one worker takes its standbys from. That spreads its failover over
// several, and keeps its heartbeats few and each connection busy enough for messages to share packets.
const MaxBuddies = 8

// maxBurden is how many even shares of standbys a worker may be given for the sake of spreading them. Without a
// bound, the first worker of a new zone, or one whose domain is misspelt, would stand by for the whole fleet.
const maxBurden = 4

// Buddies returns the workers that self takes its standbys from: those that are up before the others, the
// farthest first, and spread over their domains. A worker that fails or drains affects only those whose buddy it is.
func Buddies(self Worker, fleet []Worker) (buddies []string) {
	var up, down []Worker
	for _, w := range allowed(self, fleet) {
		if w.Up {
			up = append(up, w)
		} else {
			down = append(down, w)
		}
	}
	dealt := dealtTo(self, fleet)
	spreadBy := func(w Worker) string { return cmp.Or(dealt[w.Name], w.Domain) }
	for _, ring := range slices.Concat(bearable(self.Domain, rings(self.Domain, up)), rings(self.Domain, down)) {
		for _, w := range inTurn(self.Domain, Spread(byScore(self.Name, ring, dealt), nil, MaxBuddies-len(buddies), spreadBy)) {
			buddies = append(buddies, w.Name)
		}
	}
	return buddies
}

// A Bound is the [Nearness] to a writer from which nobody may stand by for it. The zero value bars nobody.
type Bound int

func (b Bound) bars(writer, standby string) bool { return b > 0 && Nearness(writer, standby) >= int(b) }

// TooNear returns the bound for self. Where two other zones can bear its standbys, it has none in its own, even while those zones are
// down or draining. No one failure silences both, and a commit that waits for storage is better than one that a single zone could take with it.
//
// Draining workers never loosen it, as those of self's own zone would by outnumbering the other zones.
func TooNear(self Worker, fleet []Worker) Bound {
	others := apartFrom(self, fleet)
	with := boundAmong(self, others)
	without := boundAmong(self, slices.DeleteFunc(others, func(w Worker) bool { return w.Draining }))
	return cmp.Or(min(with, without), with, without)
}

func boundAmong(self Worker, others []Worker) Bound {
	if all := bearable(self.Domain, rings(self.Domain, others)); len(all) > 0 && branching(self.Domain, all[0]) {
		return Bound(Nearness(self.Domain, all[0][0].Domain) + 1)
	}
	return 0
}

// Confined says whether self takes its standbys in its own zone, since too few of the fleet are in others.
func Confined(self Worker, fleet []Worker) bool {
	all := bearable(self.Domain, rings(self.Domain, allowed(self, fleet)))
	return len(all) > 0 && Nearness(self.Domain, all[0][0].Domain) > 0
}

func apartFrom(self Worker, fleet []Worker) []Worker {
	return slices.DeleteFunc(slices.Clone(fleet), func(w Worker) bool { return w.Name == self.Name || Together(w.Domain, self.Domain) })
}

// allowed returns the workers that self may take as buddies.
func allowed(self Worker, fleet []Worker) []Worker {
	tooNear := TooNear(self, fleet)
	return slices.DeleteFunc(apartFrom(self, fleet), func(w Worker) bool { return w.Draining || tooNear.bars(self.Domain, w.Domain) })
}

// branching says whether some of a ring would outlast any one failure that spares self.
func branching(self string, ring []Worker) bool {
	return slices.ContainsFunc(ring, func(w Worker) bool { return !Paired(self, ring[0].Domain, w.Domain) })
}

// byScore shuffles workers by a score that is the same from both sides, so most buddies are mutual and share a connection.
// Those that were dealt to self come first.
func byScore(self string, workers []Worker, dealt map[string]string) []Worker {
	order, scores := make([]int, len(workers)), make([]uint64, len(workers))
	for i, w := range workers {
		order[i], scores[i] = i, xxh3.HashString(min(self, w.Name)+" "+max(self, w.Name))>>1|uint64(count(dealt[w.Name] == ""))<<63
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	shuffled := make([]Worker, len(workers))
	for i, from := range order {
		shuffled[i] = workers[from]
	}
	return shuffled
}

// inTurn orders buddies so that their branches always follow each other in the same way. A tenant's second standby
// is the next buddy in another branch than its first, so each buddy is then second as often as any other.
func inTurn(self string, buddies []Worker) []Worker {
	var branches []string
	turns, taken := map[string]int{}, map[string]int{}
	for _, w := range buddies {
		branch := Branch(self, w.Domain)
		branches = append(branches, branch)
		turns[w.Name] = taken[branch]*len(buddies) + slices.Index(branches, branch)
		taken[branch]++
	}
	slices.SortFunc(buddies, func(a, b Worker) int { return turns[a.Name] - turns[b.Name] })
	return buddies
}

func domainOf(w Worker) string { return w.Domain }

// rings groups the workers by how far they are from the domain self, the farthest first.
func rings(self string, workers []Worker) (all [][]Worker) {
	for workers = slices.Clone(workers); len(workers) > 0; {
		far := Farthest(self, workers, domainOf)
		all = append(all, far)
		workers = slices.DeleteFunc(workers, func(w Worker) bool { return Nearness(self, w.Domain) == Nearness(self, far[0].Domain) })
	}
	return all
}

// bearable leaves out the workers that would get more than maxBurden, if those that remain can hold two standbys.
// The first ring gets both standbys of each nearer worker's tenants, and those outside its largest branch get one of everyone's.
func bearable(self string, rings [][]Worker) [][]Worker {
	if len(rings) == 0 {
		return nil
	}
	far, near := rings[0], slices.Concat(rings[1:]...)
	if maxBurden*len(far) <= len(near) && several(near) {
		return bearable(self, rings[1:])
	}
	var largest []Worker
	byBranch := map[string][]Worker{}
	for _, w := range far {
		branch := Branch(self, w.Domain)
		if byBranch[branch] = append(byBranch[branch], w); len(byBranch[branch]) > len(largest) {
			largest = byBranch[branch]
		}
	}
	if 2*maxBurden*(len(far)-len(largest)) <= len(near)+len(largest) && several(largest) {
		rings[0] = largest
	}
	return rings
}

func several(workers []Worker) bool {
	return slices.ContainsFunc(workers, func(w Worker) bool { return !Together(w.Domain, workers[0].Domain) })
}
