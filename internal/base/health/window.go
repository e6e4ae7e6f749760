package health

import (
	"cmp"
	"slices"
	"time"
)

// Waited notes how long this process has just waited for its CPU or its disk.
func (t *Table) Waited(r Resource, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.own[r].add(wait)
}

// EndWindow completes this process's vitals, of which v has all but the waits and the fsyncs.
func (t *Table) EndWindow(v Vitals, length time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	v.Unable = t.Vitals().Unable
	v.Syncs = float64(t.own[Disk].count) / length.Seconds()
	v.Wait[CPU], v.Wait[Disk] = t.own[CPU].take(fewestSamples), t.own[Disk].take(fewestSamples)
	v.Wait[Links] = t.takeLinks()
	t.noteLosses(v)
	t.vitals.Store(&v)
}

// takeLinks returns the round trip to the slowest other failure domain, but for a quarter that may be slow
// themselves, and those that say they are. It never leaves out most. It needs the mutex.
func (t *Table) takeLinks() time.Duration {
	last, domains, admitting := t.Vitals().Wait[Links], map[string]waits{}, map[string]bool{}
	for node, p := range t.peers {
		enough := p.roundTrips.enough(fewestSamples)
		if p.link, p.lastLink = cmp.Or(p.roundTrips.take(1), p.link), 0; enough {
			p.lastLink = p.link
		}
		if p.partner != nil {
			p.partner.RoundTrip = p.link
		}
		strainedEnd := p.told.Busy > strained // it would be slow over any link
		if !enough || strainedEnd || t.domainOf(node) == t.domainOf(t.self) {
			continue
		}
		if p.told.Wait[Links] > slowFactor*last+slowExcess {
			admitting[t.domainOf(node)] = true
		}
		domain := domains[t.domainOf(node)]
		domain.add(p.link)
		domains[t.domainOf(node)] = domain
	}
	if len(domains) < 2 {
		return 0 // either end may be the slow one
	}
	var links []time.Duration
	for _, domain := range domains {
		links = append(links, domain.take(1))
	}
	slices.Sort(links)
	leftOut := min(max(len(links)/4, 1)+len(admitting), len(links)/2)
	return links[len(links)-1-leftOut]
}

// Vitals returns this process's latest. The pointer changes whenever they do.
func (t *Table) Vitals() *Vitals { return t.vitals.Load() }

// VitalsOf returns the recent vitals of those of the nodes that have sent any.
func (t *Table) VitalsOf(nodes []string, now time.Duration) (all []Vitals) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, node := range nodes {
		if p := t.peers[node]; p != nil && now-p.toldAt < fresh {
			all = append(all, p.told)
		}
	}
	return all
}
