package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// A worker sheds only when it is well above its fair share, and takes only while it is below it. The
// band between the two is what keeps tenants from going back and forth.
const (
	tolerance  = 1.2 // times the fair share
	minCommits = 50  // per second: a smaller excess isn't worth a move
	minTenants = 16
	// A worker with less of its share of tenants is starved, as a new or a recovered one is, unless it is clearly past its share of commits.
	starvedBelow = 0.7

	// Shares of a worker's cores. One that is strained sheds whatever its commits, since reads cost
	// CPU too. One that is busy takes only from a full one, and only up to the brim.
	strained = 0.8
	busy     = 0.6
	brim     = 0.85
	// A smaller part of a worker's work isn't worth an order.
	leastRelief = 0.02

	// A worker is full while its work waits fullQueue for a core, whatever has taken those. It takes nothing from a quarter of that on.
	fullQueue = 20 * time.Millisecond
	// It is taken to lack a hundredth of its cores for each 10 ms of that, up to mostLack.
	mostLack = 0.25
	// One that gets less than this share of its cores is sick, and moves would only add to its delays.
	leastOwnUse = 0.2
	// A worker that had to be relieved takes nothing for so many rounds, since what filled it may not show in its CPU.
	sparedRounds = 24

	// In one order for the sake of commits or CPU.
	maxTenants = 100
	// A move of load closes at most this much of the gap between two workers. Above a half it lets one
	// of two equal tenants go, and below one it always leaves the two closer than they were.
	maxGapShare = 0.6
	// An order meant for one hot tenant allows for its rate having risen by this much.
	hotSlack = 1.1
)

// A Load is what a candidate for giving or taking tenants is doing.
type Load struct {
	Name, Domain string
	OpenTenants  int
	CommitsPerS  float64
	Hottest      []float64        // the rates of its busiest few tenants, the highest first
	CPU, Cores   float64          // in use lately, and that it may use
	Taken        float64          // those of its other cores that weren't idle
	Queue        time.Duration    // that its work has waited for a core, in each of the last few seconds
	Drawn        map[string]Drawn // by the worker that they are drawn to
}

// Full says whether the worker has more work than its cores get through.
func (l Load) Full() bool { return l.Queue >= fullQueue && l.CPU >= leastOwnUse*l.Cores }

// Strained says whether the worker is full, or nearly so by its own use.
func (l Load) Strained() bool { return l.Full() || l.CPU >= strained*l.Cores }

// An Order tells From to give To its busiest tenants that fit within CommitsPerS together, or so many
// of its quietest Tenants.
type Order struct {
	From, To    string
	CommitsPerS float64
	Tenants     int
	// Follows makes it an order for at most so many of the tenants that are drawn to To, within those commits: see [Followers].
	Follows bool
	// Urgent says that From is full, and so is to carry it out beside its other orders.
	Urgent bool

	fills bool // To is starved, whatever the rates are

	frees, costs float64 // cores at From and at To, in a move for the sake of CPU
}

// A Planner turns loads into orders. It does no I/O and reads no clock.
type Planner struct {
	over map[string]bool // workers that the last round wanted to shed
	rest map[string]bool // workers that gave or took load in the last round

	spared map[string]int // the rounds for which a worker that was full still takes nothing
}

// Plan is called once a round, and orders all that it takes to reach the fair shares. Each giver is to carry its orders
// out in turn, as far as it gets in the round. A worker sheds only if it was over its share in the last round too, so
// that a burst moves nothing. After a move of load both ends sit out a round, while their rates settle.
// A full worker waits for neither. Tenants follow their callers only between workers that the balance leaves alone.
func (p *Planner) Plan(workers []Load) (orders []Order) {
	over, rest := map[string]bool{}, map[string]bool{}
	uneven := maps.Clone(p.rest)
	if uneven == nil {
		uneven = map[string]bool{}
	}
	spared := map[string]int{}
	for _, w := range workers {
		if left := p.spared[w.Name] - 1; left > 0 {
			spared[w.Name], uneven[w.Name] = left, true
		}
	}
	for _, o := range propose(workers, spared) {
		over[o.From], uneven[o.From], uneven[o.To] = true, true, true
		if o.Urgent {
			spared[o.From] = sparedRounds
		} else if !p.over[o.From] || !o.fills && (p.rest[o.From] || p.rest[o.To]) {
			continue
		}
		orders = append(orders, o)
		if o.CommitsPerS > 0 {
			rest[o.From], rest[o.To] = true, true
		}
	}
	for _, o := range followCallers(workers, uneven) {
		orders, rest[o.From], rest[o.To] = append(orders, o), true, true
	}
	p.over, p.rest, p.spared = over, rest, spared
	return orders
}

// A share is a worker's load beside what would be fair for its cores.
type share struct {
	Load
	fairCommits, fairTenants float64
	starved                  bool // it takes from any worker, however little that can spare
	uneven                   bool // its number of tenants was well off its share when the round began
	closed                   bool // it takes nothing, since it has a queue or has lately been full
	full                     bool // when the round began
	giving                   bool // under an earlier rule, which may take up to maxTenants, so under a later one it gives only the starved what it can surely spare
}

func (s *share) use() float64           { return (s.CPU + s.Taken) / s.Cores }
func (s *share) calm() bool             { return !s.closed && s.use() <= busy }
func (s *share) excessCommits() float64 { return s.CommitsPerS - s.fairCommits }
func (s *share) excessTenants() float64 { return float64(s.OpenTenants) - s.fairTenants }

// transfer counts what an order will move.
func transfer(o Order, from, to *share) {
	commits, cpu := o.CommitsPerS+float64(o.Tenants)*quietRate(from), float64(o.Tenants)*cpuPerTenant(from)
	to.CommitsPerS, to.CPU, to.OpenTenants = to.CommitsPerS+commits, to.CPU+cmp.Or(o.costs, cpu), to.OpenTenants+o.Tenants
	from.CommitsPerS, from.CPU, from.OpenTenants = from.CommitsPerS-commits, from.CPU-cmp.Or(o.frees, cpu), from.OpenTenants-o.Tenants
	from.Hottest = slices.DeleteFunc(slices.Clone(from.Hottest), func(hot float64) bool {
		fits := hot <= o.CommitsPerS
		if fits {
			o.CommitsPerS -= hot
		}
		return fits
	})
}

// A rule evens out one measure. Workers are ranked by it, and paired from the two ends.
type rule struct {
	rank  func(*share) float64
	order func(from, to *share) Order // zero if nothing should move
}

// In order of urgency.
var rules = []rule{
	{(*share).use, relieveCPU},
	{(*share).excessCommits, evenCommits},
	{(*share).excessTenants, evenTenants},
}

func propose(workers []Load, spared map[string]int) (orders []Order) {
	shares := fairShares(workers)
	for _, s := range shares {
		s.closed = spared[s.Name] > 0 || s.Queue >= fullQueue/4
	}
	orders = spreadHot(shares)
	for _, rule := range rules {
		orders = append(orders, rule.apply(shares)...)
	}
	return orders
}

// apply pairs givers with takers, and counts what they move.
func (r rule) apply(shares []*share) (orders []Order) {
	slices.SortStableFunc(shares, func(a, b *share) int { return cmp.Compare(r.rank(b), r.rank(a)) })
	for free := slices.Clone(shares); len(free) > 1; {
		from := free[0]
		free = free[1:]
		gave := from.giving
		for i, to := range slices.Backward(free) {
			o := r.order(from, to)
			if to.giving || to.closed || !to.calm() && !o.Urgent || o == (Order{}) || gave && (!o.fills || from.excessTenants() < float64(o.Tenants+maxTenants)) {
				continue
			}
			o.From, o.To = from.Name, to.Name
			orders, from.giving = append(orders, o), true
			transfer(o, from, to)
			if o.Tenants == 0 || o.Urgent || to.excessTenants() > -1 {
				free = slices.Delete(free, i, i+1)
			}
		}
	}
	return orders
}

func fairShares(workers []Load) (shares []*share) {
	var commits, tenants, cores float64
	for _, w := range workers {
		commits, tenants, cores = commits+w.CommitsPerS, tenants+float64(w.OpenTenants), cores+w.Cores
	}
	for _, w := range workers {
		s := &share{Load: w, fairCommits: commits * w.Cores / cores, fairTenants: tenants * w.Cores / cores}
		if s.full = w.Full(); s.full { // it has no more cores than it is using, and the longer its queue, the more it lacks
			s.Taken = max(w.Cores*(1+min(w.Queue.Seconds(), mostLack))-w.CPU, 0)
		}
		s.starved = s.fairTenants >= minTenants && float64(w.OpenTenants) < starvedBelow*s.fairTenants && s.excessCommits() < minCommits/4
		s.uneven = float64(w.OpenTenants) >= max(tolerance*s.fairTenants, s.fairTenants+minTenants) ||
			float64(w.OpenTenants) <= min(s.fairTenants/tolerance, s.fairTenants-minTenants)
		shares = append(shares, s)
	}
	return shares
}

// hot says whether one tenant alone takes the worker well past its fair share.
func (s *share) hot() bool {
	return len(s.Hottest) > 0 && s.Hottest[0] > max(tolerance*s.fairCommits, s.fairCommits+minCommits)
}

// spreadHot parts hot tenants whose workers share a failure domain. That is usually one machine, whose
// network they would fill, and no rule about single workers can see it.
func spreadHot(shares []*share) (orders []Order) {
	hot := map[string]int{} // by domain
	var calm []*share
	for _, s := range shares {
		if s.hot() {
			hot[s.Domain]++
		} else if s.calm() {
			calm = append(calm, s)
		}
	}
	for _, from := range shares {
		if !from.hot() || len(calm) == 0 {
			continue
		}
		to := slices.MinFunc(calm, func(a, b *share) int { return cmp.Compare(hot[a.Domain], hot[b.Domain]) })
		if hot[from.Domain] < hot[to.Domain]+2 {
			continue
		}
		hot[from.Domain]--
		hot[to.Domain]++
		from.giving, to.CommitsPerS = true, to.CommitsPerS+from.Hottest[0]
		calm = slices.DeleteFunc(calm, func(s *share) bool { return s == to })
		orders = append(orders, Order{From: from.Name, To: to.Name, CommitsPerS: hotSlack * from.Hottest[0]})
	}
	return orders
}

// relieveCPU sheds the part of a full or strained worker's work that would level the two, as far as the taker has room.
func relieveCPU(from, to *share) Order {
	if !from.full && from.CPU < strained*from.Cores || from.use() < strained || from.OpenTenants < 2 {
		return Order{}
	}
	// The cores that all of its work takes, and would take there. A taker with little to do says little about that.
	here := from.use() * from.Cores
	there := max(here, to.use()*to.Cores*min(from.CommitsPerS/max(to.CommitsPerS, minCommits), 2))
	part := min((from.use()-to.use())/(here/from.Cores+there/to.Cores), (brim-to.use())*to.Cores/there, 0.5)
	if part < leastRelief {
		return Order{}
	}
	o := Order{Urgent: from.full}
	if from.CommitsPerS < minCommits {
		o.Tenants = min(int(math.Ceil(part*float64(from.OpenTenants))), maxTenants)
		part = float64(o.Tenants) / float64(from.OpenTenants)
	} else if o.CommitsPerS = from.fitting(part * from.CommitsPerS); o.CommitsPerS >= 1 {
		part = o.CommitsPerS / from.CommitsPerS
	} else {
		return Order{}
	}
	o.frees, o.costs = part*here, part*there
	return o
}

// fitting returns how many of so many commits a second the worker can give, since a hot tenant can't be split.
func (s *share) fitting(commits float64) float64 {
	rest := s.CommitsPerS
	for _, hot := range s.Hottest {
		if hot > commits {
			rest -= hot
		}
	}
	return min(commits, rest)
}

func evenCommits(from, to *share) Order {
	floor := from.fairCommits
	if len(from.Hottest) > 0 {
		floor = max(floor, from.Hottest[0]) // some worker has to have that tenant
	}
	if from.CommitsPerS < max(tolerance*floor, floor+minCommits) || to.excessCommits() >= 0 {
		return Order{}
	}
	limit := maxGapShare * (from.excessCommits() - to.excessCommits())
	amount, smallest := min(from.CommitsPerS-floor, -to.excessCommits()), 0.0
	if evenTenants(from, to).Tenants > 0 {
		// Quiet tenants are coming, with their commits. Only a hot one that mostly fits beside them goes first.
		room := -to.excessCommits() + to.excessTenants()*quietRate(from)
		amount, smallest, limit = 0, minCommits, min(limit, max(2*room, 0))
	}
	// A hot tenant can't be split, so it may take its new worker past the fair share.
	for _, hot := range from.Hottest {
		if smallest <= hot && hot <= limit {
			amount = max(amount, hotSlack*hot)
		}
	}
	return Order{CommitsPerS: min(amount, limit)}
}

func evenTenants(from, to *share) Order {
	if !to.starved && !from.uneven && !to.uneven {
		return Order{}
	}
	count := min(from.excessTenants(), -to.excessTenants())
	// The tenants bring their commits, which must not set off evenCommits.
	if rate := quietRate(from); rate > 0 {
		count = min(count, (max(minCommits, (tolerance-1)*to.fairCommits)/2-to.excessCommits())/rate)
	}
	// And their CPU, which must not set off relieveCPU.
	if cost := max(cpuPerTenant(from), cpuPerTenant(to)); cost > 0 {
		count = min(count, (busy-to.use())*to.Cores/cost)
	}
	if count < 1 || count < minTenants/2 && !to.starved {
		return Order{}
	}
	return Order{Tenants: int(count), fills: to.starved}
}

// quietRate is at least the mean rate of the worker's quietest tenants.
func quietRate(s *share) float64 {
	commits := s.CommitsPerS
	for _, hot := range s.Hottest {
		commits -= hot
	}
	return max(commits, 0) / float64(max(s.OpenTenants-len(s.Hottest), 1))
}

func cpuPerTenant(s *share) float64 { return s.CPU / float64(max(s.OpenTenants, minTenants)) }
