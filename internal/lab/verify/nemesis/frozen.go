package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

const (
	freeze   = "freeze"
	overtake = "overtake"
)

// freezeEvery is after about how many other faults a run that draws from all has one with a frozen clock.
const freezeEvery = 8

// planNoticed is long enough for a node to have read its plan, and looked at its clock.
const planNoticed = 100 * time.Millisecond

// Freeze pauses a node or the proxy, and stops its monotonic clocks with it, as when a virtual machine is frozen. It needs a test build.
func (n *Nemesis) Freeze(node *devcluster.Node) (thaw func()) {
	thaw = n.FreezeWhenPaused(node)
	node.Pause()
	return thaw
}

func (s *strike) freeze() {
	defer s.n.Freeze(s.victim)()
	s.hold()
}

// freezeSometimes adds freezes to a run that names no kinds: alone, or in a storm in place of its pauses.
func (d *drawer) freezeSometimes(ctx context.Context, random *rand.Rand) (recovered bool) {
	if len(d.Kinds) > 0 || !d.n.injectable || random.IntN(freezeEvery) > 0 {
		return true
	}
	frozen := &drawer{Schedule: d.Schedule, n: d.n, random: random, usable: slices.Clone(d.usable), wheel: []string{freeze, freeze, storm}}
	frozen.usable[slices.IndexFunc(frozen.usable, named("pause"))] = kinds[slices.IndexFunc(kinds, named(freeze))]
	return frozen.next(ctx)
}

// FreezeWhenPaused is [Nemesis.Freeze] for a caller that picks the moment of the pause itself.
func (n *Nemesis) FreezeWhenPaused(nodes ...*devcluster.Node) (thaw func()) {
	start := n.history.Now() // from here, a process that is starved for a moment loses that time too
	freezes := func(so bool) {
		for _, node := range nodes {
			n.Plan(node.Name, func(p *fault.Plan) { p.FreezesClock = so })
		}
		time.Sleep(planNoticed)
	}
	freezes(true)
	return sync.OnceFunc(func() {
		for _, node := range nodes {
			node.Resume()
		}
		time.Sleep(planNoticed)
		freezes(false)
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, node := range nodes {
			if name := map[string]string{"worker": node.Name, "proxy": history.Proxy}[node.Role]; name != "" {
				n.freezes = append(n.freezes, history.Freeze{Node: name, Start: start, End: n.history.Now()})
			}
		}
	})
}

func (n *Nemesis) takeFreezes() (taken []history.Freeze) {
	n.mu.Lock()
	defer n.mu.Unlock()
	taken, n.freezes = n.freezes, nil
	return taken
}

// Depose cuts a worker off from every node, in such a way that they take it for dead at once. Its clients still reach it.
func (n *Nemesis) Depose(worker string) (heal func()) {
	rejoin, accept := n.Isolate(worker), n.Network.Refuse(worker)
	return func() { accept(); rejoin() }
}

// overtake deposes a worker under its open transactions. For the first moment that worker may be frozen, or the proxy, or both.
func (d *drawer) overtake(ctx context.Context) bool {
	workers := d.n.Names("worker")
	victim := d.n.Node(workers[d.random.IntN(len(workers))])
	var frozen []*devcluster.Node
	var names []string
	for _, node := range []*devcluster.Node{victim, d.n.proxy} {
		if d.random.IntN(2) == 0 && node != nil {
			frozen, names = append(frozen, node), append(names, node.Name)
		}
	}
	frozenFor := 400*time.Millisecond + time.Duration(d.random.Int64N(int64(500*time.Millisecond)))
	f := history.Fault{Kind: overtake, Victims: []string{victim.Name}, Silences: len(frozen) > 0, Compound: len(frozen) > 0, Detail: fmt.Sprint("frozen: ", names)}
	return d.n.Record(ctx, f, func(*history.Fault) {
		thaw := d.n.FreezeWhenPaused(frozen...)
		for _, node := range frozen {
			node.Pause()
		}
		defer d.n.Depose(victim.Name)()
		ctxtime.Sleep(ctx, frozenFor)
		thaw()
		ctxtime.Sleep(ctx, time.Second)
	})
}
