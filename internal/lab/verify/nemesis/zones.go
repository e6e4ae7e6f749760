package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/placement"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

// A zoneFault silences all the nodes of one zone, by a cut or by a pause.
type zoneFault struct {
	name    string
	flaps   bool // for about a second at a time
	oldDisk bool // meanwhile, a worker or a store elsewhere goes back to an old disk
}

var zoneFaults = []zoneFault{
	{"silent-zone", false, false},
	{"flapping-zone", true, false},
	{"silent-zone-old-disk", false, true},
	{"flapping-zone-old-disk", true, true},
}

const zones = 3

// Zonal says whether a kind of fault needs a cluster that is [InZones].
func Zonal(kindName string) bool {
	return slices.ContainsFunc(zoneFaults, func(z zoneFault) bool { return z.name == kindName })
}

// InZones deals the nodes of each role out to zone-0, zone-1 and zone-2, each on a host of its own.
func InZones(c devcluster.Config) devcluster.Config {
	prepare := c.Prepare
	c.Prepare = func(node *devcluster.Node) {
		number, _ := strconv.Atoi(strings.TrimPrefix(node.Name, node.Role+"-")) // devcluster made the name
		*domain(node) = fmt.Sprintf("zone-%d/%s", number%zones, node.Name)
		if prepare != nil {
			prepare(node)
		}
	}
	return c
}

func domain(node *devcluster.Node) *string { return &node.Argv[slices.Index(node.Argv, "--domain")+1] }

// Zone returns the names of the nodes in one of the zones, of which there are none unless the cluster is [InZones].
func (n *Nemesis) Zone(number int) []string {
	return slices.DeleteFunc(n.Names(""), func(name string) bool { return placement.Zone(*domain(n.Node(name))) != fmt.Sprint("zone-", number) })
}

// InflictOnZone inflicts and records one fault that is [Zonal], and says whether the cluster recovered.
// The loss of a zone counts as one fault, so the promises of time hold unless a disk goes back too.
func (n *Nemesis) InflictOnZone(ctx context.Context, kindName string, zone int, length time.Duration, seed uint64) bool {
	how := zoneFaults[slices.IndexFunc(zoneFaults, func(z zoneFault) bool { return z.name == kindName })]
	random, inside := rand.New(rand.NewPCG(seed, 0)), n.Zone(zone)
	survivors := slices.Concat(n.Names("worker", inside...), n.Names("store", inside...))
	survivor, paused := n.Node(survivors[random.IntN(len(survivors))]), random.IntN(2) == 0
	f := history.Fault{Kind: how.name, Victims: inside, Silences: true, Compound: how.oldDisk, Detail: "cut off"}
	if paused {
		f.Detail = "paused"
	}
	if how.oldDisk {
		f.Victims, f.Detail = slices.Concat(inside, []string{survivor.Name}), f.Detail+", and an old disk at "+survivor.Name
	}
	return n.Record(ctx, f, func(*history.Fault) {
		lasting, end := context.WithCancel(context.WithoutCancel(ctx))
		go func() {
			defer end()
			s := &strike{n: n, ctx: ctx, victim: survivor, length: length}
			if how.oldDisk {
				s.length /= 2
				s.oldDisk()
				n.must(survivor.Start())
			}
			s.hold()
		}()
		for lasting.Err() == nil {
			heal := n.silenceZone(inside, paused)
			if !how.flaps {
				<-lasting.Done()
			}
			ctxtime.Sleep(lasting, 800*time.Millisecond+time.Duration(random.Int64N(int64(600*time.Millisecond))))
			heal()
			ctxtime.Sleep(lasting, time.Second/2+time.Duration(random.Int64N(int64(time.Second))))
		}
	})
}

func (n *Nemesis) silenceZone(inside []string, paused bool) (heal func()) {
	if !paused {
		return n.Network.Split(inside, n.Names("", inside...))
	}
	for _, name := range inside {
		n.Node(name).Pause()
	}
	return func() {
		for _, name := range inside {
			n.Node(name).Resume()
		}
	}
}
