package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/lab/verify/history"
)

// Faults that hit several nodes.
const (
	blackout = "blackout" // every process is killed at once
	storm    = "storm"    // several faults overlap

	emptyStorage = "empty-storage" // every store runs on an empty directory for a while
)

// Kinds lists the names of the faults.
func Kinds() []string {
	var names []string
	for _, k := range kinds {
		names = append(names, k.name)
	}
	names = append(names, blackout, storm, emptyStorage, overlap, overlapOldDisk, powerCut, powerCutOldDisk)
	for _, s := range stops {
		names = append(names, s.name)
	}
	for _, z := range zoneFaults {
		names = append(names, z.name)
	}
	for _, l := range limps {
		names = append(names, l.name)
	}
	return append(names, lateReplies, overtake, loanStep)
}

// Single says whether a kind of fault hits one node, so that [Nemesis.Inflict] takes it.
func Single(kindName string) bool {
	return slices.ContainsFunc(kinds, named(kindName))
}

func named(name string) func(kind) bool { return func(k kind) bool { return k.name == name } }

// A Schedule says which faults to draw.
type Schedule struct {
	Seed     uint64
	Kinds    []string      // empty means all that the build allows
	Roles    []string      // of the victims; empty means all
	For      time.Duration // no fault starts after this
	Shortest time.Duration // how long a fault must last, outside a storm
	Longest  time.Duration // how long one fault may last
	Removals int           // how many workers may be removed for good, between the faults
	Drains   bool          // whether the groups of stores are drained and weighed meanwhile, and the last is removed at the end
}

// Run inflicts one fault after another, and stops early if the cluster doesn't recover from one.
// The seed decides their kinds, victims and lengths, but not what the cluster is doing when they hit.
// Meanwhile it adds each group of stores after the first.
func (n *Nemesis) Run(ctx context.Context, s Schedule) error {
	d, err := n.newDrawer(s)
	if err != nil {
		return err
	}
	// Changes of membership, stops, overlaps and freezes draw from streams of their own, so they leave a seed its other faults.
	var growing sync.WaitGroup
	defer growing.Wait()
	growing.Go(func() { n.addGroups(ctx, s, rand.New(rand.NewPCG(s.Seed, 1<<62))) })
	removals := rand.New(rand.NewPCG(s.Seed, 1<<61))
	stopping := rand.New(rand.NewPCG(s.Seed, 1<<60))
	overlaps := rand.New(rand.NewPCG(s.Seed, 1<<58))
	freezes := rand.New(rand.NewPCG(s.Seed, 1<<57))

	for end := time.Now().Add(s.For); time.Now().Before(end) && ctx.Err() == nil; {
		ctxtime.Sleep(ctx, time.Duration(d.random.Int64N(int64(time.Second))))
		if !d.next(ctx) || !n.removeSome(ctx, s, removals) || !d.stopSometimes(ctx, stopping) || !d.overlapSometimes(ctx, overlaps) || !d.freezeSometimes(ctx, freezes) {
			return nil
		}
	}
	if s.Drains && ctx.Err() == nil {
		growing.Wait()
		n.removeGroup(ctx)
	}
	n.awaitProbations(ctx)
	return nil
}

// Inflict inflicts and records one fault, and says whether the cluster recovered.
func (n *Nemesis) Inflict(ctx context.Context, kindName, victim string, length time.Duration) bool {
	k := kinds[slices.IndexFunc(kinds, named(kindName))]
	return n.single(&strike{kind: k, n: n, ctx: ctx, victim: n.Node(victim), length: length, random: rand.New(rand.NewPCG(0, 0))})
}

func (n *Nemesis) single(s *strike) bool {
	return n.Record(s.ctx, history.Fault{Kind: s.name, Victims: []string{s.victim.Name}, Silences: s.is(silences), Skews: s.is(skews)}, s.inflict(s.harm))
}

func (s *strike) inflict(harm func(*strike)) func(*history.Fault) {
	return func(f *history.Fault) {
		harm(s)
		f.Detail = s.detail
		if s.err != nil {
			f.Error = s.err.Error()
		}
	}
}

type drawer struct {
	Schedule
	n      *Nemesis
	random *rand.Rand
	usable []kind // what storms are made of
	stops  []stop // that this cluster allows
	wheel  []string
}

func (n *Nemesis) newDrawer(s Schedule) (*drawer, error) {
	d := &drawer{Schedule: s, n: n, random: rand.New(rand.NewPCG(s.Seed, 1<<63))}
	for _, name := range s.Kinds {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(Kinds(), ", "))
		}
	}
	add := func(name string, weight int) {
		if len(s.Kinds) == 0 || slices.Contains(s.Kinds, name) {
			d.wheel = append(d.wheel, slices.Repeat([]string{name}, weight)...)
		}
	}
	for _, k := range kinds {
		if k.name == freeze && !slices.Contains(s.Kinds, freeze) {
			continue // see freezeSometimes
		}
		if k.name == lostPacks && (!slices.Contains(s.Kinds, lostPacks) || len(n.Role("store")) == 0) {
			continue // it is drawn only if named
		}
		if !k.is(injected) || n.injectable {
			d.usable = append(d.usable, k)
			add(k.name, k.weight)
		} else if slices.Contains(s.Kinds, k.name) {
			return nil, errNotInjectable
		}
	}
	add(blackout, 2)
	add(storm, 6)
	if len(s.Kinds) > 0 {
		add(overlap, 2)
		add(overlapOldDisk, 2)
	}
	if len(n.Role("store")) > 0 {
		add(emptyStorage, 1)
	}
	if len(s.Kinds) > 0 || n.outlastsPowerCut("store") || n.outlastsPowerCut("worker") { // any other cluster only waits for its end
		add(powerCut, 2)
		add(powerCutOldDisk, 2)
	}
	for _, stop := range stops {
		named := slices.Contains(s.Kinds, stop.name)
		switch {
		case stop.traits&injected != 0 && !n.injectable:
			if named {
				return nil, errNotInjectable
			}
		case stop.traits&needsStores == 0 || len(n.Role("store")) > 0:
			d.stops = append(d.stops, stop)
			if named {
				add(stop.name, 2)
			}
		}
	}
	for _, z := range zoneFaults {
		if len(n.Zone(0)) > 0 {
			add(z.name, 3)
		}
	}
	for _, l := range limps {
		if slices.Contains(s.Kinds, l.name) && len(n.Zone(0)) > 0 {
			if l.injected && !n.injectable {
				return nil, errNotInjectable
			}
			add(l.name, 3)
		}
	}
	for _, name := range []string{lateReplies, overtake, loanStep} {
		if slices.Contains(s.Kinds, name) {
			if !n.injectable {
				return nil, errNotInjectable
			}
			add(name, 4)
		}
	}
	if len(d.wheel) == 0 {
		return nil, fmt.Errorf("%s needs stores, and this cluster has none", strings.Join(s.Kinds, ", "))
	}
	return d, nil
}

func (d *drawer) next(ctx context.Context) bool {
	switch name := d.wheel[d.random.IntN(len(d.wheel))]; name {
	case blackout:
		return d.n.Record(ctx, history.Fault{Kind: blackout, Victims: d.n.Names(""), Silences: true, Compound: true}, func(*history.Fault) { d.n.Kill() })
	case storm:
		return d.storm(ctx)
	case overlap, overlapOldDisk:
		return d.overlap(ctx, name == overlapOldDisk, d.random)
	case powerCut, powerCutOldDisk:
		return d.powerCut(ctx, name == powerCutOldDisk)
	case emptyStorage:
		return d.n.EmptyStorage(ctx, d.random.IntN(2) == 0, time.Duration(d.random.Int64N(int64(d.Longest)+1)))
	case lateReplies:
		return d.n.DelayReplies(ctx, d.length())
	case loanStep:
		return d.loanStep(ctx)
	case overtake:
		return d.overtake(ctx)
	default:
		if Limping(name) {
			return d.limp(ctx, name)
		}
		if Zonal(name) {
			length := d.length()
			return d.n.InflictOnZone(ctx, name, d.random.IntN(zones), length, d.random.Uint64())
		}
		if i := slices.IndexFunc(d.stops, func(s stop) bool { return s.name == name }); i >= 0 {
			return d.stop(ctx, d.stops[i], d.random)
		}
		return d.n.single(d.strike(ctx, d.usable[slices.IndexFunc(d.usable, named(name))]))
	}
}

func (d *drawer) length() time.Duration {
	return max(d.Shortest, time.Duration(d.random.Int64N(int64(d.Longest)+1)))
}

func (d *drawer) strike(ctx context.Context, k kind) *strike {
	// Workers hold most of the protocol, so they are hit twice as often as stores, and those than coordinators.
	var victims []string
	for _, node := range d.n.members("") {
		if k.is(workersOnly) && node.Role == "worker" || k.is(storesOnly) && node.Role == "store" || !k.is(workersOnly|storesOnly) && (len(d.Roles) == 0 || slices.Contains(d.Roles, node.Role)) {
			victims = append(victims, slices.Repeat([]string{node.Name}, map[string]int{"worker": 4, "store": 2, "coordinator": 1}[node.Role])...)
		}
	}
	// Some faults end before anyone notices, some during the failover, and some long after.
	longest := []time.Duration{300 * time.Millisecond, 2 * time.Second, 2 * time.Second, 5 * time.Second, 5 * time.Second, d.Longest}[d.random.IntN(6)]
	longest = min(longest, d.Longest)
	return &strike{
		kind: k, n: d.n, ctx: ctx, victim: d.n.Node(victims[d.random.IntN(len(victims))]),
		length: max(d.Shortest, longest/2+time.Duration(d.random.Int64N(int64(longest/2)+1))),
		random: rand.New(rand.NewPCG(d.random.Uint64(), 0)),
	}
}

// storm runs a few faults on each of a few nodes at once. At most one of them spoils a disk.
func (d *drawer) storm(ctx context.Context) bool {
	lanes := map[string][]*strike{}
	f := history.Fault{Kind: storm, Silences: true, Compound: true}
	spoiled := false
	for range 6 + d.random.IntN(6) {
		k := d.usable[d.random.IntN(len(d.usable))]
		if k.is(alone) || k.is(spoilsDisk) && spoiled {
			continue
		}
		spoiled = spoiled || k.is(spoilsDisk)
		f.Skews = f.Skews || k.is(skews)
		s := d.strike(ctx, k)
		s.length = min(s.length, 4*time.Second)
		if lanes[s.victim.Name] == nil {
			f.Victims = append(f.Victims, s.victim.Name)
		}
		lanes[s.victim.Name] = append(lanes[s.victim.Name], s)
	}
	return d.n.Record(ctx, f, func(f *history.Fault) {
		var wg sync.WaitGroup
		for _, lane := range lanes {
			wg.Go(func() { d.n.runLane(lane) })
		}
		wg.Wait()
		for _, victim := range f.Victims {
			for _, s := range lanes[victim] {
				f.Detail += "\n      " + s.detail
			}
		}
	})
}

func (n *Nemesis) runLane(lane []*strike) {
	for _, s := range lane {
		ctxtime.Sleep(s.ctx, time.Duration(s.random.Int64N(int64(2*time.Second))))
		start := n.history.Now()
		s.harm(s)
		s.detail = fmt.Sprintf("%.3f s to %.3f s %s %s %s", start.Seconds(), n.history.Now().Seconds(), s.name, s.victim.Name, s.detail)
		if !s.victim.Running() {
			n.must(s.victim.Start())
		}
	}
}
