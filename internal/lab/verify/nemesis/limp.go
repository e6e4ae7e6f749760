package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/lab/partition"
	"paddock/internal/lab/verify/history"
)

// A limp makes several nodes very slow at once, and none of them silent. It needs a cluster that is [InZones].
type limp struct {
	name     string
	injected bool // it needs a test build
	victims  func(n *Nemesis, zone int, random *rand.Rand) []string
	harm     func(n *Nemesis, victim string) (heal func())
}

var limps = []limp{
	{"stalling-pair", false, (*Nemesis).pairFrom, func(n *Nemesis, victim string) func() {
		return n.Node(victim).Stall(700*time.Millisecond, 10*time.Millisecond)
	}},
	{"slow-disk-pair", true, (*Nemesis).pairFrom, func(n *Nemesis, victim string) func() {
		n.Plan(victim, func(p *fault.Plan) { p.SyncDelay = 300 * time.Millisecond })
		return func() { n.Plan(victim, func(p *fault.Plan) { p.SyncDelay = 0 }) }
	}},
	{"capped-zone", false, func(n *Nemesis, zone int, _ *rand.Rand) []string { return n.Zone(zone) }, func(n *Nemesis, victim string) func() {
		return n.Network.Slow(victim, partition.Lag{Delay: 200 * time.Millisecond, Rate: 500e3})
	}},
}

func limpNamed(name string) int {
	return slices.IndexFunc(limps, func(l limp) bool { return l.name == name })
}

// Limping says whether a kind of fault is for [Nemesis.Limp].
func Limping(kindName string) bool { return limpNamed(kindName) >= 0 }

// pairFrom returns a worker of the zone and one of the next, which are members of many leases together.
func (n *Nemesis) pairFrom(zone int, random *rand.Rand) (pair []string) {
	for _, z := range []int{zone, (zone + 1) % zones} {
		if workers := slices.DeleteFunc(n.Names("worker"), func(name string) bool { return !slices.Contains(n.Zone(z), name) }); len(workers) > 0 {
			pair = append(pair, workers[random.IntN(len(workers))])
		}
	}
	return pair
}

// Limp inflicts and records one fault that is [Limping], until meanwhile returns, and says whether the cluster recovered.
// It hits several nodes, so no promise of time holds.
func (n *Nemesis) Limp(ctx context.Context, kindName string, zone int, seed uint64, meanwhile func(victims []string)) bool {
	how := limps[limpNamed(kindName)]
	victims := how.victims(n, zone, rand.New(rand.NewPCG(seed, 0)))
	f := history.Fault{Kind: how.name, Victims: victims, Silences: true, Compound: true, Detail: fmt.Sprint("from zone ", zone)}
	return n.Record(ctx, f, func(*history.Fault) {
		for _, victim := range victims {
			defer how.harm(n, victim)()
		}
		meanwhile(victims)
	})
}

func (d *drawer) limp(ctx context.Context, kindName string) bool {
	length := d.length()
	return d.n.Limp(ctx, kindName, d.random.IntN(zones), d.random.Uint64(), func([]string) { ctxtime.Sleep(ctx, length) })
}
