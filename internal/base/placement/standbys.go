package placement

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A Candidate is a worker that could stand by now, with what its heartbeats have shown.
type Candidate struct {
	Worker
	Outsider bool // it isn't among the writer's buddies
	Flapping bool // it keeps falling silent
	Standing int  // for how many tenants it stands by
}

// A Writer chooses the standbys of one worker's tenants.
//
// All of a tenant's standbys are as far from its writer as any worker can be. A takeover needs the writer or else
// both standbys (T2), so a standby in the writer's zone would strand the tenant if that zone failed. Two standbys
// that share a zone don't: that is where the third copy goes when there are only two.
type Writer struct {
	Domain  string
	Want    int         // standbys for each tenant
	Buddies []Candidate // those that can take another tenant
	TooNear Bound       // which holds for those that have the log too
	Pairs   bool        // a new standby may be nearer to the other than to the writer
}

// Standbys chooses a tenant's. Of those that are equally well placed it prefers the holders, which have the log already.
func (w Writer) Standbys(tenant string, holders []Candidate) (picked []Candidate) {
	// Neighbours among the buddies stand by together, so each has few fellows to exchange heartbeats with.
	first := xxh3.HashString(tenant) % uint64(max(len(w.Buddies), 1))
	all := slices.Concat(holders, w.Buddies[first:], w.Buddies[:first])
	for len(picked) < w.Want {
		best := w.best(all, len(holders), picked)
		if len(best) == 0 {
			break
		}
		// One that has too many gives way within its zone, if it can. Otherwise the next zone would inherit most tenants.
		// The last is compared with all zones, as in [Writer.Regroup], or a swap could choose the one that it was to relieve.
		beside := slices.DeleteFunc(slices.Clone(best), func(c Candidate) bool { return !Paired(w.Domain, best[0].Domain, c.Domain) })
		if len(beside) > 2 && len(picked) < w.Want-1 {
			best = beside
		}
		i := slices.IndexFunc(best, func(c Candidate) bool { return has(holders, c) || surplus(c, best) <= 0 })
		picked = append(picked, best[i])
	}
	return picked
}

// best returns the candidates that would do best beside those picked. The first so many are holders.
func (w Writer) best(candidates []Candidate, holders int, picked []Candidate) (best []Candidate) {
	var least [5]int
	for i, c := range candidates {
		if !w.suits(c, i < holders, picked) {
			continue
		}
		cost := [...]int{Nearness(w.Domain, c.Domain), count(c.Flapping), nearest(c, picked), count(c.Slow), count(i >= holders)}
		switch order := slices.Compare(cost[:], least[:]); {
		case len(best) == 0 || order < 0:
			least, best = cost, append(best[:0], c)
		case order == 0:
			best = append(best, c)
		}
	}
	return best
}

// suits says whether a tenant is better off with c, beside those picked, than with nobody.
func (w Writer) suits(c Candidate, holds bool, picked []Candidate) bool {
	near := Nearness(w.Domain, c.Domain)
	return !Together(w.Domain, c.Domain) && !w.TooNear.bars(w.Domain, c.Domain) && !slices.ContainsFunc(picked, func(p Candidate) bool {
		return Together(p.Domain, c.Domain) || near > Nearness(w.Domain, p.Domain) || c.Flapping && !p.Flapping ||
			!holds && !w.Pairs && Paired(w.Domain, p.Domain, c.Domain)
	})
}

// Paired says whether two standbys are nearer to each other than to their writer. A commit that only they
// have could then be lost with one domain.
func Paired(writer, a, b string) bool { return Nearness(a, b) > Nearness(writer, a) }

// A Gain is what a tenant would get from other standbys. Later ones matter more.
type Gain byte

// The gains.
const (
	NoGain   Gain = iota
	Tidier        // a buddy in place of an outsider, which costs the writer heartbeats, and packets that nothing shares
	Evener        // relief for a worker that stands by for more than its share
	Pressing      // another copy, a wider spread, or relief for one that is far over its share
)

const (
	// A worker stands by for too many once it has this much more than the mean of those that could take its place.
	standingTolerance, minStanding = 1.1, 16
	// All of a worker's writers relieve it at once, going by a count that is a moment old. With a smaller
	// surplus than this, they would overshoot if they hurried.
	pressingSurplus = 64
)

// Regroup returns which of a tenant's standbys to give to [Writer.Standbys] as holders, and what that would gain.
// It leaves out one at most, so that the other has the log and the tenant waits for no copy.
func (w Writer) Regroup(standbys []Candidate) (keep []Candidate, gain Gain) {
	now := w.exposure(standbys)
	if slices.Compare(w.exposure(w.Standbys("", standbys)), now) < 0 {
		return standbys, Pressing
	}
	keep = standbys
	for i, s := range standbys {
		rest := slices.Delete(slices.Clone(standbys), i, i+1)
		others := slices.DeleteFunc(w.best(w.Buddies, 0, rest), func(c Candidate) bool { return c.Name == s.Name || c.Slow })
		if len(others) == 0 || slices.Compare(w.exposure(slices.Concat(rest, others[:1])), now) > 0 {
			continue
		}
		if g := w.relief(s, others); g > gain {
			keep, gain = rest, g
		}
	}
	return keep, gain
}

// relief returns the gain of putting one of the others in a standby's place.
func (w Writer) relief(s Candidate, others []Candidate) Gain {
	switch over := surplus(s, append(others, s)); {
	case over > pressingSurplus, s.Crawls:
		return Pressing
	case over > 0, s.Slow: // as the spare it delays nothing, and it may soon be back
		return Evener
	case s.Outsider:
		return Tidier
	default:
		return NoGain
	}
}

// exposure compares sets of standbys by what they would survive. Lower is better.
func (w Writer) exposure(standbys []Candidate) []int {
	var barred, toWriter, flapping, toEachOther int
	for i, s := range standbys {
		barred += count(w.TooNear.bars(w.Domain, s.Domain))
		toWriter = max(toWriter, Nearness(w.Domain, s.Domain))
		flapping, toEachOther = max(flapping, count(s.Flapping)), max(toEachOther, nearest(s, standbys[:i]))
	}
	return []int{barred, count(len(standbys) == 0), toWriter, flapping, -len(standbys), toEachOther}
}

// surplus returns for how many tenants too many c stands by, among equals that include it.
func surplus(c Candidate, equals []Candidate) int {
	total := 0
	for _, e := range equals {
		total += e.Standing
	}
	return c.Standing - int(standingTolerance*float64(total)/float64(len(equals))) - minStanding
}

func nearest(c Candidate, others []Candidate) (near int) {
	for _, o := range others {
		near = max(near, Nearness(c.Domain, o.Domain))
	}
	return near
}

func has(list []Candidate, c Candidate) bool {
	return slices.ContainsFunc(list, func(o Candidate) bool { return o.Name == c.Name })
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
