package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

// One worker or store falls silent, and at that moment another of its role restarts.
const (
	overlap        = "overlapping-restarts"
	overlapOldDisk = "overlapping-restarts-old-disk"
)

// overlapEvery is after about how many other faults a run that draws from all has an overlap.
const overlapEvery = 12

// An Overlap is one such fault.
type Overlap struct {
	Silent, Restarted string
	Paused            bool // the silent node isn't killed
	Planned           bool // the other one stops cleanly
	OldDisk           bool // and comes back on a copy from just before, twice
	Length            time.Duration
}

// InflictOverlap inflicts and records one, and says whether the cluster recovered. A node that proves its
// disk is no second fault, so the promises of time hold unless that disk is old.
func (n *Nemesis) InflictOverlap(ctx context.Context, o Overlap) bool {
	f := history.Fault{Kind: overlap, Victims: []string{o.Silent, o.Restarted}, Silences: true, Compound: o.OldDisk}
	silent, silence, ends := n.Node(o.Silent), (*devcluster.Node).Kill, [2]string{"killed", "killed"}
	if o.OldDisk {
		f.Kind = overlapOldDisk
	}
	if o.Paused {
		silence, ends[0] = (*devcluster.Node).Pause, "paused"
	}
	if o.Planned {
		ends[1] = "stopped"
	}
	s := &strike{n: n, ctx: ctx, victim: n.Node(o.Restarted), length: o.Length}
	s.detail = fmt.Sprintf("%s is %s, and %s is %s and started", o.Silent, ends[0], o.Restarted, ends[1])
	return n.Record(ctx, f, s.inflict(func(s *strike) {
		restore := func() {}
		if o.OldDisk {
			restore = s.copyDisk()
		}
		silence(silent)
		if o.Planned {
			s.err = s.victim.Stop()
		}
		if restore(); o.OldDisk { // a start on a copy must earn no proof for the next
			n.must(s.victim.Start())
			time.Sleep(time.Second)
		}
		s.victim.Kill()
		n.must(s.victim.Start())
		if s.hold(); o.Paused {
			silent.Resume()
		}
	}))
}

func (d *drawer) overlap(ctx context.Context, oldDisk bool, random *rand.Rand) (recovered bool) {
	roles := slices.DeleteFunc([]string{"worker", "store"}, func(role string) bool {
		return len(d.n.Names(role)) < 3 || len(d.Roles) > 0 && !slices.Contains(d.Roles, role)
	})
	if len(roles) == 0 {
		return true
	}
	names := d.n.Names(roles[random.IntN(len(roles))])
	order := random.Perm(len(names))
	return d.n.InflictOverlap(ctx, Overlap{
		Silent: names[order[0]], Restarted: names[order[1]], Paused: random.IntN(2) == 0, Planned: random.IntN(3) == 0, OldDisk: oldDisk, Length: d.Longest,
	})
}

// overlapSometimes adds overlaps to a run that names no kinds.
func (d *drawer) overlapSometimes(ctx context.Context, random *rand.Rand) (recovered bool) {
	return len(d.Kinds) > 0 || random.IntN(overlapEvery) > 0 || d.overlap(ctx, random.IntN(2) == 0, random)
}
