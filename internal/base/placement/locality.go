package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// This file puts a tenant's writer in its callers' zone, as far as the balance allows.

// Zones has the zone of each worker that shares one with another. A zone with one worker is only a machine, as in
// a cluster that was given no domains.
type Zones map[string]string

// ZonesOf returns those of a fleet. It is empty if the fleet has only one.
func ZonesOf(fleet []Worker) Zones {
	zones, sizes := Zones{}, map[string]int{}
	for _, w := range fleet {
		sizes[Zone(w.Domain)]++
	}
	for _, w := range fleet {
		if zone := Zone(w.Domain); sizes[zone] > 1 && len(sizes) > 1 {
			zones[w.Name] = zone
		}
	}
	return zones
}

// Share says whether two workers are in one zone.
func (z Zones) Share(a, b string) bool { return z[a] != "" && z[a] == z[b] }

// Locality may take a worker half of the way to where the balancer would give tenants back.
const localTolerance = (1 + tolerance) / 2

// OpensLocally says whether a worker's zone has room for the cold tenants that its callers wake. It needs no
// word from others: the worker stands by for a known share of the other zones' tenants, so it can tell how many those have.
func OpensLocally(self Worker, homes []Worker, writing, standing, standbys int) bool {
	sizes := map[string]int{}
	for _, w := range homes {
		sizes[Zone(w.Domain)]++
	}
	here := sizes[Zone(self.Domain)]
	if here < 2 || len(sizes) < 2 || standbys < 1 {
		return false
	}
	inZone := float64(writing * here)
	elsewhere := float64(standing*here*(len(sizes)-1)) / float64(standbys)
	fair := (inZone + elsewhere) / float64(len(homes))
	return float64(writing) < max(localTolerance*fair, fair+minTenants/2)
}

// A Pull is the evidence that a tenant's callers are nearer to one standby than to its writer.
//
// It is a cumulative sum test. Each moment at which the tenant has requests counts once, since a page's or a transaction's
// requests all come from one place. It adds the logarithm of how much likelier they are if callers stay, than if each comes from any of three zones.
type Pull struct {
	evidence float32
	since    time.Duration // when it first was enough
}

const (
	stayingShare, chanceShare = 0.85, 1.0 / 3
	// Callers from any zone reach enoughEvidence once in about e to that power of moments, and must then also keep it for pullLasts.
	enoughEvidence, mostEvidence = 10, 20
	pullLasts                    = 10 * time.Second
)

var (
	nearWeight = float32(math.Log(stayingShare / chanceShare))
	farWeight  = float32(math.Log((1 - stayingShare) / (1 - chanceShare)))
)

// Note takes in a moment's requests, and how many of them came from near the standby.
func (p *Pull) Note(near, all int, now time.Duration) {
	share := float32(near) / float32(all)
	p.evidence = min(max(p.evidence+share*nearWeight+(1-share)*farWeight, 0), mostEvidence)
	if p.evidence < enoughEvidence {
		p.since = 0
	} else if p.since == 0 {
		p.since = now
	}
}

// Holds says whether the tenant should move to the standby.
func (p *Pull) Holds(now time.Duration) bool { return p.since != 0 && now-p.since >= pullLasts }

// A Drawn is those of a worker's tenants whose callers are nearer to one other worker.
type Drawn struct {
	Tenants     int     `json:"tenants"`
	CommitsPerS float64 `json:"commits_per_s"`
}

// localBusy is the share of its cores up to which a worker takes its callers' tenants.
const localBusy = (busy + strained) / 2

// followCallers orders the drawn tenants to move, as far as no rule of the balance would then have any cause to act.
// It goes in small steps, so that tenants which are drawn in opposite ways make room for each other.
func followCallers(workers []Load, resting map[string]bool) (orders []Order) {
	type way struct {
		from, to *share
		left     Drawn
		order    Order
	}
	var ways []*way
	shares := fairShares(workers)
	byName := map[string]*share{}
	for _, s := range shares {
		byName[s.Name] = s
	}
	for _, from := range shares {
		for _, name := range slices.Sorted(maps.Keys(from.Drawn)) {
			if to := byName[name]; to != nil && from.Drawn[name].Tenants > 0 && !resting[name] && !resting[from.Name] {
				ways = append(ways, &way{from, to, from.Drawn[name], Order{From: from.Name, To: name, Follows: true}})
			}
		}
	}
	given := map[*share]int{}
	for moved := true; moved; {
		moved = false
		for _, w := range ways {
			if w.left.Tenants == 0 || given[w.from] == maxTenants {
				continue
			}
			// Its tenants are taken for equal. If they are too busy for that, the quieter ones may still fit.
			rate := min(w.left.CommitsPerS/float64(w.left.Tenants), w.to.commitsRoom())
			cpu := w.from.CPU * cmp.Or(rate/max(w.from.CommitsPerS, rate, minCommits), 1/float64(max(w.from.OpenTenants, minTenants)))
			if rate < 0 || !w.to.hasRoomForLocal(cpu) || !w.from.canSpareLocal() {
				continue
			}
			w.to.OpenTenants, w.to.CommitsPerS, w.to.CPU = w.to.OpenTenants+1, w.to.CommitsPerS+rate, w.to.CPU+cpu
			w.from.OpenTenants, w.from.CommitsPerS, w.from.CPU = w.from.OpenTenants-1, w.from.CommitsPerS-rate, w.from.CPU-cpu
			w.left = Drawn{w.left.Tenants - 1, w.left.CommitsPerS - rate}
			w.order.Tenants, w.order.CommitsPerS = w.order.Tenants+1, w.order.CommitsPerS+rate
			given[w.from]++
			moved = true
		}
	}
	for _, w := range ways {
		if w.order.Tenants > 0 {
			orders = append(orders, w.order)
		}
	}
	return orders
}

func (s *share) commitsRoom() float64 {
	return max(localTolerance*s.fairCommits, s.fairCommits+minCommits/2) - s.CommitsPerS
}

func (s *share) hasRoomForLocal(cpu float64) bool {
	return float64(s.OpenTenants+1) <= max(localTolerance*s.fairTenants, s.fairTenants+minTenants/2) && s.use()+cpu/s.Cores <= localBusy
}

func (s *share) canSpareLocal() bool {
	left := float64(s.OpenTenants - 1)
	return left >= s.fairTenants/localTolerance || left >= s.fairTenants-minTenants/2 && (s.fairTenants < minTenants || left >= starvedBelow*localTolerance*s.fairTenants)
}

// Followers chooses the tenants for an order that follows callers, given their rates with the highest first. It returns their indexes.
func Followers(rates []float64, o Order) (chosen []int) {
	const slack = 1 // commits a second, since rates have changed a little
	left := hotSlack*o.CommitsPerS + slack
	for i, rate := range rates {
		if len(chosen) < o.Tenants && rate <= left {
			chosen, left = append(chosen, i), left-rate
		}
	}
	return chosen
}
