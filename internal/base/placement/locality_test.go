package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const simZones, simMoment, simRound = 3, time.Second, 5 * time.Second

// A region is three zones of workers, which open tenants, weigh their callers and obey orders.
type region struct {
	*rand.Rand
	workers []Worker // in each zone by turns
	homes   *Homes
	tenants []*simTenant
	planner Planner
	now     time.Duration
	// caller returns the zone of a tenant's next visit.
	caller func(*simTenant) int

	followed, balanced int
	local, visits      float64 // of the last run
}

type simTenant struct {
	number  int
	rate    float64       // commits a second, and about as many visits
	members [simZones]int // its worker in each zone
	zone    int           // of its writer
	pulls   [simZones]Pull
	pinned  time.Duration
}

func (t *simTenant) writer() int { return t.members[t.zone] }

func newRegion(seed uint64, perZone int) *region {
	r := &region{Rand: rand.New(rand.NewPCG(seed, 0)), now: 1}
	for i := range simZones * perZone {
		r.workers = append(r.workers, Worker{Name: fmt.Sprint(i), Domain: fmt.Sprintf("zone-%d/host-%d", i%simZones, i), Up: true})
	}
	r.homes = NewHomes(r.workers)
	return r
}

func (r *region) index(name string) int {
	return slices.IndexFunc(r.workers, func(w Worker) bool { return w.Name == name })
}

// anyIn returns one of a zone's workers.
func (r *region) anyIn(zone int) int { return zone + simZones*r.IntN(len(r.workers)/simZones) }

// wake opens so many more tenants, with rates by Zipf's law. Unless locally is set, each opens at its first home.
func (r *region) wake(count int, locally bool) {
	writing, standing := make([]int, len(r.workers)), make([]int, len(r.workers))
	for range count {
		t := &simTenant{number: len(r.tenants), rate: 0.2 + 30/float64(len(r.tenants)+1)}
		homes := r.homes.Of(fmt.Sprint("tenant-", t.number))
		for _, home := range homes {
			t.members[r.index(home)%simZones] = r.index(home)
		}
		t.zone = r.index(homes[0]) % simZones
		if asked := r.anyIn(r.caller(t)); locally && OpensLocally(r.workers[asked], r.workers, writing[asked], standing[asked], 2) {
			t.zone = asked % simZones
		}
		for _, member := range t.members {
			standing[member]++
		}
		standing[t.writer()]--
		writing[t.writer()]++
		r.tenants = append(r.tenants, t)
	}
}

func (r *region) drawnTo(t *simTenant) string {
	for zone := range t.pulls {
		if t.pulls[zone].Holds(r.now) && t.pinned <= r.now {
			return r.workers[t.members[zone]].Name
		}
	}
	return ""
}

func (r *region) loads() (loads []Load) {
	for _, w := range r.workers {
		loads = append(loads, Load{Name: w.Name, Domain: w.Domain, Cores: 4, Drawn: map[string]Drawn{}})
	}
	for _, t := range r.tenants { // the busiest first
		l := &loads[t.writer()]
		l.OpenTenants, l.CommitsPerS, l.CPU = l.OpenTenants+1, l.CommitsPerS+t.rate, l.CPU+t.rate/1000
		if len(l.Hottest) < 5 {
			l.Hottest = append(l.Hottest, t.rate)
		}
		if to := r.drawnTo(t); to != "" {
			l.Drawn[to] = Drawn{l.Drawn[to].Tenants + 1, l.Drawn[to].CommitsPerS + t.rate}
		}
	}
	return loads
}

func (r *region) obey(o Order) {
	from, to := r.index(o.From), r.index(o.To)
	var free, chosen []*simTenant
	var rates []float64
	for _, t := range r.tenants {
		if t.writer() == from && t.pinned <= r.now && (!o.Follows || r.drawnTo(t) == o.To) {
			free, rates = append(free, t), append(rates, t.rate)
		}
	}
	if o.Follows {
		for _, i := range Followers(rates, o) {
			chosen = append(chosen, free[i])
		}
		r.followed += len(chosen)
	} else {
		for i, t := range free {
			if t.rate <= o.CommitsPerS || len(free)-i <= o.Tenants-len(chosen) {
				chosen, o.CommitsPerS = append(chosen, t), o.CommitsPerS-t.rate
			}
		}
		r.balanced += len(chosen)
	}
	for _, t := range chosen {
		t.zone, t.members[to%simZones], t.pulls, t.pinned = to%simZones, to, [simZones]Pull{}, r.now+time.Minute
	}
}

// run returns how many tenants it has moved.
func (r *region) run(span time.Duration) (moved int) {
	r.followed, r.balanced, r.local, r.visits = 0, 0, 0, 0
	for end := r.now + span; r.now < end; r.now += simMoment {
		for _, t := range r.tenants {
			var from [simZones]int
			visits := int(t.rate + r.Float64())
			for range visits {
				from[r.caller(t)]++
			}
			r.local, r.visits = r.local+float64(from[t.zone]), r.visits+float64(visits)
			for zone := range from {
				if visits > 0 && zone != t.zone {
					t.pulls[zone].Note(from[zone], visits, r.now)
				}
			}
		}
		if r.now%simRound < simMoment {
			for _, o := range r.planner.Plan(r.loads()) {
				r.obey(o)
			}
		}
	}
	return r.followed + r.balanced
}

// staying returns callers that keep to a zone, but for their background jobs.
func (r *region) staying(zone func(*simTenant) int) func(*simTenant) int {
	return func(t *simTenant) int {
		if r.IntN(10) == 0 {
			return r.IntN(simZones)
		}
		return zone(t)
	}
}

func (r *region) mostTenants() float64 {
	most := slices.MaxFunc(r.loads(), func(a, b Load) int { return cmp.Compare(a.OpenTenants, b.OpenTenants) })
	return float64(most.OpenTenants*len(r.workers)) / float64(len(r.tenants))
}

func TestCallersFromAnyZoneMoveNothing(t *testing.T) {
	t.Parallel()
	r := newRegion(1, 2)
	r.caller = func(*simTenant) int { return r.IntN(simZones) }
	r.wake(1200, true)
	if r.run(20 * time.Minute); r.followed > len(r.tenants)/100 {
		t.Errorf("%d of %d tenants followed chance", r.followed, len(r.tenants))
	}
}

func TestWritersFollowCallersThatStay(t *testing.T) {
	t.Parallel()
	r, shift := newRegion(1, 3), 0
	r.caller = r.staying(func(t *simTenant) int { return (t.number + shift) % simZones })
	r.wake(1800, false)
	for ; shift < 2; shift++ {
		r.run(3 * time.Minute)
		moved, balanced := r.followed, r.balanced
		r.run(time.Minute)
		t.Logf("%d moves, and %d for balance; then %.2f of the visits are local", moved, balanced, r.local/r.visits)
		if r.local/r.visits < 0.85 || moved > len(r.tenants) || balanced > len(r.tenants)/20 {
			t.Error("0.93 could be, with a move for each tenant at most")
		}
	}
}

func TestColdTenantsOpenInTheirCallersZoneWhileItHasRoom(t *testing.T) {
	t.Parallel()
	r := newRegion(1, 3)
	r.caller = func(t *simTenant) int { return t.number % simZones }
	r.wake(1800, true)
	local := len(slices.DeleteFunc(slices.Clone(r.tenants), func(t *simTenant) bool { return t.zone != r.caller(t) }))
	if local < len(r.tenants)*8/10 {
		t.Errorf("%d of %d opened in their callers' zones", local, len(r.tenants))
	}

	r = newRegion(1, 3)
	r.caller = func(*simTenant) int { return 0 }
	if r.wake(1800, true); r.mostTenants() > tolerance {
		t.Errorf("with all callers in one zone, a worker has %.2f times its share", r.mostTenants())
	}
}

// However many callers crowd into a zone, the balancer and the callers don't pass tenants back and forth.
func TestFollowingSettlesWithinTheBalance(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := newRegion(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 3).Draw(t, "workers in a zone"))
		crowding := rapid.IntRange(0, 10).Draw(t, "tenths in one zone")
		r.caller = func(t *simTenant) int { return t.number % simZones * count(t.number%10 >= crowding) }
		r.wake(rapid.IntRange(1, 400).Draw(t, "tenants"), rapid.Bool().Draw(t, "opens locally"))
		r.run(10 * time.Minute)
		if moved := r.run(3 * time.Minute); moved > 0 {
			t.Fatalf("%d tenants still follow their callers, and %d move for balance", r.followed, r.balanced)
		}
		if fair := float64(len(r.tenants)) / float64(len(r.workers)); r.mostTenants()*fair > max(tolerance*fair, fair+minTenants)+minTenants {
			t.Fatalf("a worker has %.2f times its share", r.mostTenants())
		}
	})
}

func TestCallersThatKeepChangingZonesAreNotChased(t *testing.T) {
	t.Parallel()
	r := newRegion(1, 2)
	r.caller = func(t *simTenant) int { return (t.number + int(r.now/(8*time.Second))) % simZones }
	r.wake(600, false)
	if r.run(10 * time.Minute); r.followed > 0 {
		t.Errorf("%d moves", r.followed)
	}
}
