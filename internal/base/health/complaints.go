package health

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/base/placement"
)

// A sick worker is a poor judge of itself, and slow to act on what it finds. So each worker judges its partners,
// by its own round trips to them and the vitals that they send, and announces its complaints. [Verdicts] adds those up.

// Flaps is why a worker that keeps falling silent is slow.
const Flaps = "it keeps falling silent, or loses many packets"

// A Complaint is one worker's word that a worker is slow.
type Complaint struct {
	About  string        `json:"about"`
	Why    string        `json:"why"`              // in words for an operator
	Crawls bool          `json:"crawls,omitempty"` // it is so slow that its tenants are better off failing over
	Since  time.Duration `json:"since,omitempty"`  // only orders the complaints of all workers
}

// JudgePartners follows each [Table.EndWindow].
func (t *Table) JudgePartners(fleet []placement.Worker, now time.Duration) {
	seen, self := t.sightings(now), sighting{name: t.self, domain: t.domainOf(t.self), vitals: *t.Vitals()}
	self.vitals.Wait[Links] = 0
	working := slices.DeleteFunc(append(slices.Clone(seen), self), func(s sighting) bool {
		i := slices.IndexFunc(fleet, func(w placement.Worker) bool { return w.Name == s.name })
		return i < 0 || !atWork(fleet[i])
	})
	spells := t.spells(now)
	for _, s := range seen {
		peers := s.peersAmong(working, self.domain)
		if peers.compare(s.vitals).worst() > 1 { // it matters for no other, and takes long in a large fleet
			peers.Extra = ExtraWork(s.domain, fleet)
		}
		peers.Noisy = len(spells) > noisyMachines || len(spells) == noisyMachines && !spells[s.domain]
		t.mu.Lock()
		t.peer(s.name).judge.Observe(s.vitals, peers, now)
		t.mu.Unlock()
	}
}

// spells returns the failure domains of the partners that have lately had a bad spell.
func (t *Table) spells(now time.Duration) map[string]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	domains := map[string]bool{}
	for _, p := range t.partners {
		if p.judge.hadSpell(now) {
			domains[t.domainOf(p.name)] = true
		}
	}
	return domains
}

// Complaints returns this worker's, in an order that depends only on the inputs. It is cheap enough to ask at every tick.
// Their times count from origin, which is when the table's clock read zero, on a clock that all workers roughly share.
func (t *Table) Complaints(origin time.Duration) (complaints []Complaint) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.partners {
		r := p.record
		c := Complaint{About: p.name, Why: r.judge.why, Crawls: r.judge.Crawling()}
		if p.Flapping {
			c.Why, c.Crawls = Flaps, true
		}
		if c.Why == "" || t.tickAt-p.HeardAt > SteadyAfter {
			r.since = 0
			continue
		}
		r.since = cmp.Or(r.since, origin+t.tickAt)
		c.Since = r.since
		complaints = append(complaints, c)
	}
	return complaints
}

// A record is what is held against one start of a worker, also while it is no partner.
type record struct {
	start  uint64
	lapses lapses
	judge  Judge
	since  time.Duration // of the present complaint
}

// A sighting is a worker's vitals in the last window, with the round trip to it as measured here.
type sighting struct {
	name, domain string
	vitals       Vitals
}

// sightings returns those of the farthest partners. A silence is no slowness, and neither is the backlog that follows one.
// There are none if this worker stood still itself, since it then finds some round trips long and others not.
func (t *Table) sightings(now time.Duration) (seen []sighting) {
	t.mu.Lock()
	defer t.mu.Unlock()
	able := now-t.excusedAt > Window && now-t.tickAt <= ownStall
	heard := slices.DeleteFunc(slices.Clone(t.partners), func(p *partner) bool { return now-p.HeardAt > watchFor })
	for _, p := range placement.Farthest(t.domainOf(t.self), heard, func(p *partner) string { return t.domainOf(p.name) }) {
		s, peer := sighting{name: p.name, domain: t.domainOf(p.name)}, t.peer(p.name)
		if now-peer.toldAt < fresh {
			s.vitals = peer.told
		}
		s.vitals.Wait[Links] = peer.lastLink
		if able && now-p.HeardAt < Window && now-p.returnedAt > fresh && s.vitals.commitWait() > 0 {
			seen = append(seen, s)
		} else {
			p.judge.stalled = 0
		}
	}
	return seen
}

// peersAmong sums up those of the working that are on other machines, as seen from the domain self. Where
// a whole zone crawls, its workers mustn't excuse each other.
func (s sighting) peersAmong(working []sighting, self string) Peers {
	branch := placement.Branch(self, s.domain)
	beside, outside := make([]Vitals, 0, len(working)), make([]Vitals, 0, len(working))
	for _, o := range working {
		switch {
		case placement.Together(o.domain, s.domain):
		case placement.Within(o.domain, branch):
			beside = append(beside, o.vitals)
		default:
			outside = append(outside, o.vitals)
		}
	}
	if peers := Summarize(outside); len(beside) == 0 || peers.crawls(s.vitals) {
		return peers
	}
	return Summarize(append(outside, beside...))
}

// ExtraWork returns how much more work the heirs of a failure domain's workers would have, as a share of their own.
func ExtraWork(domain string, fleet []placement.Worker) float64 {
	var leaving int
	var others []string
	for _, w := range fleet {
		switch {
		case !atWork(w):
		case placement.Together(w.Domain, domain):
			leaving++
		default:
			others = append(others, w.Domain)
		}
	}
	return float64(leaving) / float64(max(len(placement.Farthest(domain, others, func(d string) string { return d })), 1))
}

func atWork(w placement.Worker) bool { return w.Up && !w.Draining && !w.Slow }
