package health

import (
	"cmp"
	"slices"

	"paddock/internal/base/placement"
)

// Every node works out from the same announcements which workers are out of service, so nobody has to be asked or
// elected, and the slow ones need do nothing.

const (
	// mostBranches is the most zones, or lesser domains, from which complaints are needed. A worker has few partners, however large the fleet.
	mostBranches = 3
	// smallFleetOut is how many workers may be out, if that is more than a tenth.
	smallFleetOut = 10
)

// An Announcement is what a running worker has told all the others.
type Announcement struct {
	Name, Domain string
	AtWork       bool // it is neither starting nor draining
	// Complaints may have one about the worker itself, which is enough alone.
	Complaints []Complaint
}

// A Verdict says that a worker is slow.
type Verdict struct {
	Complaint
	Out bool // of service. Otherwise too few would be left
}

// Verdicts returns one for each slow worker. They go out in turn, those that crawl first, and then the earliest.
// That leaves two thirds of the running workers at work, in at least two failure domains.
//
// A large fleet keeps nine tenths. Where more are slow, the load is the likely cause, and the others would be next.
// That doesn't hold for the zone in which the most crawl. If that flaps, it even goes out as long as half of the workers are left.
func Verdicts(running []Announcement) map[string]Verdict {
	slow := convict(running)
	working, inDomain := 0, map[string]int{}
	for _, w := range running {
		if w.AtWork {
			working++
			inDomain[w.Domain]++
		}
	}
	twoThirds := (2*len(running) + 2) / 3
	fewest := max(working-max(smallFleetOut, len(running)/10), twoThirds)
	verdicts, domains, zone := map[string]Verdict{}, len(inDomain), crawlingZone(slow)
	for _, s := range slow {
		left := domains
		if inDomain[s.Domain] == 1 {
			left--
		}
		withZone := s.Crawls && placement.Zone(s.Domain) == zone && (working > twoThirds || s.Why == Flaps && 2*(working-1) >= len(running))
		out := s.AtWork && (working > fewest || withZone) && left >= 2
		if verdicts[s.Name] = (Verdict{s.Complaint, out}); out {
			working, domains = working-1, left
			inDomain[s.Domain]--
		}
	}
	return verdicts
}

// A suspect is a worker, and a complaint about it.
type suspect struct {
	Announcement
	Complaint
}

// An accusation is a complaint, and the failure domain that it came from.
type accusation struct {
	Complaint
	from string
}

// convict returns the workers about which enough others complain, in the order in which they go out.
func convict(running []Announcement) (slow []suspect) {
	accused := map[string][]accusation{}
	for _, w := range running {
		for _, c := range w.Complaints {
			if c.About == w.Name {
				slow = append(slow, suspect{w, c})
			} else {
				accused[c.About] = append(accused[c.About], accusation{c, w.Domain})
			}
		}
	}
	for _, w := range running {
		if all := accused[w.Name]; len(all) > 0 && !slices.ContainsFunc(slow, func(s suspect) bool { return s.Name == w.Name }) {
			if c, proved := gravest(all, newQuorum(w.Domain, running)); proved {
				slow = append(slow, suspect{w, c})
			}
		}
	}
	slices.SortStableFunc(slow, func(a, b suspect) int {
		if a.Crawls != b.Crawls {
			return map[bool]int{true: -1, false: 1}[a.Crawls]
		}
		return cmp.Compare(a.Since, b.Since)
	})
	return slow
}

// gravest returns the earliest complaint of the gravest kind that has a quorum.
func gravest(all []accusation, q quorum) (_ Complaint, proved bool) {
	for _, lesser := range []func(accusation) bool{
		func(a accusation) bool { return a.Why != Flaps },
		func(a accusation) bool { return !a.Crawls },
	} {
		if grave := slices.DeleteFunc(slices.Clone(all), lesser); q.met(grave) {
			return earliest(grave), true
		}
	}
	c := earliest(all)
	c.Crawls = false
	return c, q.met(all)
}

// earliest prefers one that doesn't say that the worker flaps, since only a quorum may say that.
func earliest(all []accusation) Complaint {
	if others := slices.DeleteFunc(slices.Clone(all), func(a accusation) bool { return a.Why == Flaps }); len(others) > 0 {
		all = others
	}
	return slices.MinFunc(all, func(a, b accusation) int { return cmp.Compare(a.Since, b.Since) }).Complaint
}

// A quorum is who must complain about a worker: two machines among the farthest from it, and some in most of their zones.
// So a bad link between two of three zones convicts neither end.
type quorum struct {
	domain   string // the worker's
	nearness int    // of the farthest
	branches int
}

func newQuorum(domain string, running []Announcement) quorum {
	q, branches := quorum{domain: domain}, map[string]bool{}
	for _, w := range placement.Farthest(domain, running, func(w Announcement) string { return w.Domain }) {
		q.nearness, branches[placement.Branch(domain, w.Domain)] = placement.Nearness(domain, w.Domain), true
	}
	q.branches = min(len(branches)/2+1, mostBranches)
	return q
}

func (q quorum) met(accusations []accusation) bool {
	domains, branches := map[string]bool{}, map[string]bool{}
	for _, a := range accusations {
		if placement.Nearness(q.domain, a.from) == q.nearness && !placement.Together(q.domain, a.from) {
			domains[a.from], branches[placement.Branch(q.domain, a.from)] = true, true
		}
	}
	return len(domains) >= 2 && len(branches) >= q.branches
}

// crawlingZone returns the zone in which the most workers crawl.
func crawlingZone(slow []suspect) (most string) {
	counts := map[string]int{}
	for _, s := range slow {
		if zone := placement.Zone(s.Domain); s.Crawls && s.AtWork {
			if counts[zone]++; counts[zone] > counts[most] {
				most = zone
			}
		}
	}
	return most
}
