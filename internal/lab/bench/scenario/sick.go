package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/load"
	"paddock/internal/lab/zones"
)

// Sick makes a third of the workers very slow, and none silent for good, under an application's traffic. It times the requests
// of the tenants that those wrote apart from the others'. The cluster and its load are those of [Zone],
// but with reserved cores each worker has its own.
type Sick struct {
	Zone
	Fault string
	Mbit  float64 // the cap on a zone's links, each way
}

// A sickness is one value of [Sick.Fault].
type sickness struct {
	victims   []string
	longestMS float64 // that any request may wait
	lossless  bool    // no request may be refused
	mayStay   bool    // the victims needn't go out of service
	harm      func(r sickRun) (heal func())
}

// The last zone has workers 2 and 5. The other pair shares many leases.
var (
	lastZone, twoZones = []string{"worker-2", "worker-5"}, []string{"worker-1", "worker-2"}

	sicknesses = map[string]sickness{
		"stall": {twoZones, 5000, false, false, sickRun.stall},
		"disk":  {twoZones, 5000, true, false, sickRun.slowDisks},
		"cap":   {lastZone, 5000, true, false, func(r sickRun) func() { r.network.ToggleCap(); return r.network.ToggleCap }},
		"flap":  {lastZone, 2000, true, false, sickRun.flap},
		"noisy": {nil, 1000, true, false, sickRun.steal},
		"share": {[]string{"worker-1"}, 5000, true, true, sickRun.share},
		"none":  {nil, 1000, true, false, func(sickRun) func() { return func() {} }},
	}
)

// Run implements Scenario.
func (c Sick) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	how, known := sicknesses[c.Fault]
	if !known || c.Mbit <= 0 || lab.Cluster.Workers != 0 {
		return Report{}, errors.New("--fault must be stall, disk, cap, flap, noisy, share or none, --mbit must be over 0, and there are always six workers")
	}
	if c.Fault == "share" && lab.Cores() == 0 {
		return Report{}, errors.New("--fault share needs --cores, so that each worker has its own")
	}
	lab.Cluster.Workers = 2 * zones.Count
	if err := errors.Join(c.validate(), lab.IsolateWorkers()); err != nil {
		return Report{}, err
	}
	dir, remove, err := lab.TempDir()
	if err != nil {
		return Report{}, err
	}
	r := sickRun{zoneRun: zoneRun{stage: &stage{}, Zone: c.Zone, cores: cmp.Or(lab.Cores(), runtime.NumCPU())}, sickness: how, plan: filepath.Join(dir, "plan.json")}
	lab.Cluster.Prepare = func(n *devcluster.Node) {
		if slices.Contains(how.victims, n.Name) {
			n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+r.plan)
		}
	}
	var roundTrip time.Duration // only a cap needs the relay
	if c.Fault == "cap" {
		roundTrip = time.Millisecond
	}
	err = bench.WithNetwork(roundTrip, func(network *bench.Network) error {
		r.network, network.Cap = network, c.Mbit*1e6/8
		return lab.Deploy(ctx, network, func(d *bench.Deployment) error {
			r.deployment, r.Site = d, d.Site
			if fronts := d.Fronts; c.Fault == "cap" { // as a load balancer would, since no server could help the capped zone's own clients
				d.Fronts[zones.Count-1] = fronts[0]
				defer func() { d.Fronts = fronts }()
			}
			return r.run(ctx)
		})
	})
	return r.report, errors.Join(err, remove())
}

type sickRun struct {
	zoneRun
	sickness
	network *bench.Network
	plan    string // the victims' file of injected faults
}

func (r sickRun) stall() (heal func()) {
	var stops []func()
	for _, name := range r.victims {
		stops = append(stops, r.deployment.Node(name).Stall(700*time.Millisecond, 10*time.Millisecond))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (r sickRun) slowDisks() (heal func()) {
	writePlan(r.stage, r.plan, fault.Plan{SyncDelay: 300 * time.Millisecond})
	return func() { writePlan(r.stage, r.plan, fault.Plan{}) }
}

// steal has every worker lose 2 to 30% of its time, in pauses of 5 to 50 ms, as guests of overbooked hosts do. Most lose little, and each share changes now and then.
func (r sickRun) steal() (heal func()) {
	const changeEvery = 20 * time.Second
	ctx, end := context.WithCancel(context.Background())
	var hosts sync.WaitGroup
	for i := range uint64(2 * zones.Count) {
		hosts.Go(func() {
			node, shares := r.deployment.Node(fmt.Sprint("worker-", i)), rand.New(rand.NewPCG(r.Population.Seed, i))
			for ctx.Err() == nil {
				share := 0.02 + 0.28*math.Pow(shares.Float64(), 3)
				for until := time.Now().Add(changeEvery/2 + time.Duration(shares.Int64N(int64(changeEvery)))); time.Now().Before(until) && ctx.Err() == nil; {
					pause := 5*time.Millisecond + rand.N(45*time.Millisecond)
					node.Steal(pause)
					ctxtime.Sleep(ctx, time.Duration(float64(pause)*(1-share)/share))
				}
			}
		})
	}
	return func() { end(); hosts.Wait() }
}

// share has other programs take up to two thirds of the victim's cores.
func (r sickRun) share() (heal func()) {
	heal, err := bench.Occupy(r.deployment.Node(r.victims[0]).PID(), 2)
	if err != nil {
		r.Log.Print(err)
	}
	return heal
}

// flap silences the last zone for one second in two.
func (r sickRun) flap() (heal func()) {
	ending, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			resume := r.deployment.Silence(zones.Count - 1)
			time.Sleep(time.Second)
			resume()
			select {
			case <-ending:
				return
			case <-time.After(time.Second):
			}
		}
	}()
	return func() { close(ending); <-ended }
}

// A party is some of the tenants, with traffic and a record of their own.
type party struct {
	name    string
	tenants []*app.Tenant
	*stage
}

func (r sickRun) run(ctx context.Context) error {
	tenants := r.All()
	db, err := app.OnPaddock(ctx, r.deployment, tenants, false)
	if err != nil {
		return err
	}
	if r.traffic, err = app.Open(ctx, db, tenants, r.Habits, r.Population.Seed); err != nil {
		return err
	}
	rate := r.warmUp(ctx)
	if r.Rate == 0 {
		rate = r.warmUp(ctx) // the first time, opening the tenants took much of the cores
	}
	r.note("commits a second", rate)
	theirs, others := &party{name: "their tenants"}, &party{name: "the others"}
	for i, remote := range app.Remotes(tenants) {
		shown, err := r.Admin.ShowTenant(ctx, remote.Name)
		if err != nil {
			return err
		}
		p := map[bool]*party{true: theirs, false: others}[slices.Contains(r.victims, shown.Writer)]
		p.tenants = append(p.tenants, tenants[i])
	}
	parties := slices.DeleteFunc([]*party{theirs, others}, func(p *party) bool { return len(p.tenants) == 0 })
	start := time.Now()
	for _, p := range parties {
		p.stage = &stage{Site: r.Site, Generator: load.New(start)}
		r.traffic.Among(p.tenants).Send(ctx, p.Generator, app.Mix, rate*float64(len(p.tenants))/float64(len(tenants)), 0)
	}
	r.play(ctx, parties)
	for _, p := range parties {
		if err := cmp.Or(ctx.Err(), bench.CheckAnswers(p.Stop())); err != nil {
			return err
		}
	}
	err = r.traffic.Audit(ctx)
	r.report.Books = bench.Verdict(err)
	return err
}

const sickAt = 2 * settle

func (r sickRun) play(ctx context.Context, parties []*party) {
	clock, wellAt := parties[0], sickAt+r.Seconds
	clock.Await(ctx, 2)
	before := r.deployment.NodeCPU()
	clock.Await(ctx, sickAt)
	r.note("cores busy before, %", 100*(r.deployment.NodeCPU()-before).Seconds()/float64((sickAt-2)*r.cores))
	heal := r.harm(r)
	clock.Await(ctx, wellAt)
	heal()
	clock.Await(ctx, wellAt+recoverWithin)
	nodes, _ := r.Admin.Nodes(ctx) // with none, the figures show that
	out := map[bool]float64{}
	for _, n := range nodes {
		if n.State == api.NodeSlow {
			out[slices.Contains(r.victims, n.Name)]++
		}
	}
	for _, p := range parties {
		go p.Stop()
	}
	if !r.mayStay {
		r.atLeast("sick workers that are out", out[true], float64(len(r.victims)))
	}
	r.note("tenants that were handed over", r.handedOver(ctx))
	r.atMost("healthy workers that are out", out[false], 0)
	r.report.Errors = map[string]load.Errors{}
	for _, p := range parties {
		r.judge(p, wellAt)
	}
}

// handedOver returns how many tenants the workers have given away, for being slow or for balance.
func (r sickRun) handedOver(ctx context.Context) (moves float64) {
	nodes, _ := r.Admin.Nodes(ctx)
	for _, n := range nodes {
		if n.Role == api.RoleWorker {
			_ = r.AddMetrics(ctx, n.URL, map[string]*float64{"paddock_slow_moves_total": &moves, "paddock_balancer_moves_total": &moves}) // one that is down counts for nothing
		}
	}
	return moves
}

func (r sickRun) judge(p *party, wellAt int) {
	r.Log.Print(p.name)
	for _, class := range appClasses {
		p.logSeconds(sickAt-1, wellAt+recoverWithin, class)
	}
	r.atMost(p.name+": longest wait, ms", p.waits(sickAt-1, wellAt, appClasses...).Max, r.longestMS)
	r.atMost(fmt.Sprintf("%s: longest wait from %d s on, ms", p.name, recoverWithin), p.waits(sickAt+recoverWithin, math.MaxInt, appClasses...).Max, 1000)
	refused, lost := failures(p.Stop().Errors)
	if r.lossless {
		r.atMost(p.name+": refused requests", refused, 0)
	} else {
		r.note(p.name+": refused requests", refused)
	}
	r.note(p.name+": transactions that ended with their writer", lost)
	for code, e := range p.Stop().Errors {
		r.report.Errors[p.name+": "+code] = e
	}
	for _, class := range appClasses {
		calm := p.waits(2, sickAt-1, class).P99
		r.note(fmt.Sprintf("%s, %s: p99 before, ms", p.name, class), calm)
		r.note(fmt.Sprintf("%s, %s: p99 in the first %d s, ms", p.name, class, recoverWithin), p.waits(sickAt, sickAt+recoverWithin, class).P99)
		r.atMost(fmt.Sprintf("%s, %s: p99 from then on, times that before", p.name, class), p.waits(sickAt+recoverWithin, wellAt, class).P99/calm, 2)
	}
}
