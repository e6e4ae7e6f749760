package health

import (
	"slices"
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
)

// A worker that keeps falling silent costs its tenants a wait each time, and is back before anyone gives it up. It can't
// tell that from the others falling silent. Its partners can, if they go on hearing someone else meanwhile. So they
// count its lapses. Their heartbeats tell it so, for the levels at which it must announce that itself.

const (
	// A lapse is a silence this long. It is shorter than the one by which a worker is down.
	lapse = 3 * timing.Heartbeat
	// A worker also flaps once it has been unheard for a halt twice, and heard for only a moment in between.
	halt, moment = 2 * timing.Heartbeat, 100 * time.Millisecond
	// A partner that waits for its own cores adds so many of those waits to both, since the silent one may be as starved.
	starvedFactor = 20
	// SteadyAfter is how long a worker that flaps must go without a lapse.
	SteadyAfter = 30 * time.Second
)

// A worker flaps if two, three or four of its lapses begin within these times.
var flapWithin = [...]time.Duration{6 * time.Second, 30 * time.Second, 75 * time.Second}

// lapses are one worker's recent ones.
type lapses struct {
	began    []time.Duration // the latest first
	steadyAt time.Duration
}

func (l *lapses) note(now time.Duration) {
	for i, began := range l.began {
		if now-began < flapWithin[i] || l.flapping(now) {
			l.steadyAt = now + SteadyAfter
		}
	}
	l.began = slices.Insert(l.began[:min(len(l.began), len(flapWithin)-1)], 0, now)
}

func (l *lapses) flapping(now time.Duration) bool { return now < l.steadyAt }

// noteLapses follows a partner's silence. It is called at each tick.
func (t *Table) noteLapses(p *partner) {
	l, now := &p.lapses, t.tickAt
	since := max(p.HeardAt, p.expectedAt)
	silentFor := func(limit time.Duration) bool {
		return p.HeardAt != longAgo && t.watched(p) && now-since > limit+2*t.Lag()+starvedFactor*t.Vitals().Wait[CPU] && t.heardOthers(p, since)
	}
	if !p.halted && silentFor(halt) {
		if p.halted = true; p.HeardAt-p.resumedAt <= moment {
			l.steadyAt = now + SteadyAfter
		}
	}
	if !p.lapsed && silentFor(lapse) {
		p.lapsed = true
		l.note(now)
	}
	if flapping := l.flapping(now); flapping != p.Flapping {
		p.Flapping, t.changed = flapping, true
	}
}

// heardOthers says whether some worker in another domain than p, and no nearer to this one, has been heard all the time since then.
// In an overload any may be late, so it then takes half of them. It can't excuse p altogether, whose victims it may be that queue.
func (t *Table) heardOthers(p *partner, since time.Duration) bool {
	self, silent := t.domainOf(t.self), t.domainOf(p.name)
	others, heard := 0, 0
	for _, o := range t.partners {
		if other := t.domainOf(o.name); placement.Together(other, silent) || placement.Nearness(self, other) > placement.Nearness(self, silent) {
			continue
		}
		if others++; o.unbrokenFrom <= since+timing.Heartbeat && t.tickAt-o.HeardAt <= lapse/2 {
			heard++
		}
	}
	return heard > 0 && (!t.State().Overloaded() || 2*heard >= others)
}

// heardAfterGap is called before a heartbeat is noted.
func (t *Table) heardAfterGap(p *partner, start uint64) {
	if t.tickAt-p.HeardAt > 2*timing.Heartbeat {
		p.unbrokenFrom = t.tickAt
	}
	if t.tickAt-p.HeardAt >= timing.Silence && p.HeardAt != longAgo {
		p.returnedAt = t.tickAt
	}
	if p.record.start != start {
		*p.record = record{start: start, judge: Judge{Wary: true}}
	}
	if p.halted && t.tickAt-p.HeardAt < timing.Silence { // after a longer silence it may have much to catch up with
		p.resumedAt = t.tickAt
	}
	p.lapsed, p.halted = false, false
}

// unsteady says whether the way to a partner is in doubt.
func (p *partner) unsteady() bool { return p.Flapping || p.judge.hasStalled }

// noteFlappingBranches finds the zones, or lesser domains, in which every partner is unsteady.
func (t *Table) noteFlappingBranches() {
	t.flappingIn = t.flappingIn[:0]
	if !slices.ContainsFunc(t.partners, (*partner).unsteady) {
		return
	}
	steady := map[string]bool{}
	for _, p := range t.partners {
		if branch := placement.Branch(t.domainOf(t.self), t.domainOf(p.name)); t.watched(p) {
			steady[branch] = steady[branch] || !p.unsteady()
		}
	}
	for branch, is := range steady {
		if !is {
			t.flappingIn = append(t.flappingIn, branch)
		}
	}
}

// amongFlapping judges a node that sends no heartbeats, such as a store, by the workers beside it.
func (t *Table) amongFlapping(node string) bool {
	return slices.ContainsFunc(t.flappingIn, func(branch string) bool { return placement.Within(t.domainOf(node), branch) })
}

// Flapping says whether this worker keeps falling silent: whether two of its farthest partners say so, and some in most
// of their zones. If only a link between two of three zones flaps, neither end is to blame.
func (t *Table) Flapping() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	self := t.domainOf(t.self)
	heard := slices.DeleteFunc(slices.Clone(t.partners), func(p *partner) bool { return t.tickAt-p.HeardAt > watchFor })
	branches, blaming, witnesses := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, p := range placement.Farthest(self, heard, func(p *partner) string { return t.domainOf(p.name) }) {
		domain := t.domainOf(p.name)
		branches[placement.Branch(self, domain)] = true
		if p.blames {
			blaming[placement.Branch(self, domain)], witnesses[domain] = true, true
		}
	}
	return len(witnesses) >= 2 && 2*len(blaming) > len(branches)
}
