package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// A Profile is the traffic of all shards together. The first tenants are hot. The active ones are
// a window that slides over the rest: a tenant wakes as it enters, and idles out once it has left.
type Profile struct {
	Active   int
	Churn    float64 // tenants that enter the window each second
	Hot      int
	HotRate  float64 // commits a second for each hot tenant
	Commits  float64 // a second, of all tenants
	Reads    float64 // a second
	Duration time.Duration
	Ramp     time.Duration // the first part of it, in which the traffic rises from little
	Via      bench.Via

	// Crowd names a worker that gets CrowdSize more tenants before the start. They post in turn,
	// at CrowdRate in all, so that the worker is crowded without being the busiest by far.
	Crowd     string
	CrowdSize int
	CrowdRate float64
}

// wakeLead is how long after its first request a tenant gets ordinary traffic.
const wakeLead = 2 * time.Second

func (p Profile) spreadRate() float64 {
	return p.Commits - float64(p.Hot)*p.HotRate - p.Churn - p.CrowdRate
}

func (p Profile) validate(shard Shard) error {
	switch {
	case p.Active < shard.Count || p.Hot < 0 || p.Churn < 0 || p.Ramp < 0 || p.Duration < time.Second:
		return errors.New("--active must be at least the number of shards, --duration at least 1s, and nothing may be negative")
	case p.spreadRate() < 0:
		return errors.New("--commits must cover --hot times --hot-rate, plus --churn and --crowd-rate")
	case p.Crowd != "" && (p.CrowdSize < shard.Count || p.CrowdRate < 0):
		return errors.New("--crowd-size must be at least the number of shards, and --crowd-rate can't be negative")
	}
	return nil
}

// cast is one shard's tenants for a run.
type cast struct {
	all     []*bench.Tenant // the hot ones, the first window, and then those that wake, in order
	crowd   []*bench.Tenant
	hot     int
	active  int
	wakeGap time.Duration // between two that wake; 0 if none do
}

func prepare(ctx context.Context, site *bench.Site, shard Shard, p Profile) (c cast, err error) {
	template, err := site.Template(ctx, bench.SmallLedger, "")
	if err != nil {
		return c, err
	}
	c.hot = shard.share(p.Hot)
	c.active = shard.share(p.Hot+p.Active) - c.hot
	needed := p.Hot + p.Active + int(p.Churn*p.Duration.Seconds())
	listed := make([]*bench.Tenant, shard.share(needed+p.CrowdSize))
	c.all, c.crowd = listed[:shard.share(needed)], listed[shard.share(needed):]
	if waking := len(c.all) - c.hot - c.active; waking > 0 {
		c.wakeGap = p.Duration / time.Duration(waking+1)
	}
	_, err = site.Step(ctx, "getting tokens", len(listed), func(ctx context.Context, i int) (err error) {
		listed[i], err = site.Tenant(ctx, shard.name(i), template)
		return err
	})
	if err != nil {
		return c, fmt.Errorf("%w\nThis run needs %d tenants from `paddock bench fleet create`", err, needed+p.CrowdSize)
	}
	if err := site.Wake(ctx, slices.Concat(c.all[:c.hot+c.active], c.crowd)); err != nil || p.Crowd == "" {
		return c, err
	}
	return c, site.Place(ctx, c.crowd, p.Crowd)
}

// pickActive returns one of the tenants that are active so long after the start.
func (c cast) pickActive(elapsed time.Duration) *bench.Tenant {
	first := c.hot
	if c.wakeGap > 0 {
		first = min(first+int(max(elapsed-wakeLead, 0)/c.wakeGap), len(c.all)-c.active)
	}
	return c.all[first+rand.IntN(c.active)]
}

// Run prepares the shard's tenants, makes its part of the traffic from start on, and audits their
// books. A zero start means as soon as it is ready. It passes save the result before the audit too,
// in case that never ends.
func Run(ctx context.Context, site *bench.Site, shard Shard, p Profile, start time.Time, save func(Result) error) (Result, error) {
	if p.Crowd == "" {
		p.CrowdSize, p.CrowdRate = 0, 0
	}
	if err := p.validate(shard); err != nil {
		return Result{}, err
	}
	result, err := newResult(ctx, site, shard, p.Duration)
	if err != nil {
		return result, err
	}
	tenants, err := prepare(ctx, site, shard, p)
	if err != nil {
		return result, err
	}
	site.Admin.Close()
	driver, err := site.Driver(p.Via)
	if err != nil {
		return result, err
	}
	g := result.begin(site, start)
	g.Ramp = p.Ramp
	if p.Via == bench.ViaWriter {
		g.Outstanding = load.Unbounded // the Go client refuses what it can't send
	}
	tenants.startStreams(ctx, g, driver, result.Start, p, float64(shard.Count))
	result.watch(ctx, g, site, nil)
	return result.finish(g, save, func() error { return site.Audit(ctx, slices.Concat(tenants.all, tenants.crowd)) })
}

func (c cast) startStreams(ctx context.Context, g *load.Generator, d bench.Driver, start time.Time, p Profile, shards float64) {
	g.Open("hot", float64(c.hot)*p.HotRate, func() load.Outcome { return d.Post(ctx, c.all[rand.IntN(c.hot)]) })
	g.Open("post", p.spreadRate()/shards, func() load.Outcome { return d.Post(ctx, c.pickActive(time.Since(start))) })
	g.Open("read", p.Reads/shards, func() load.Outcome { return d.Read(ctx, c.pickActive(time.Since(start))) })
	var turn atomic.Int64
	g.Open("crowd", p.CrowdRate/shards, func() load.Outcome { return d.Post(ctx, c.crowd[int(turn.Add(1))%len(c.crowd)]) })
	waking := c.all[c.hot+c.active:]
	g.Each("wake", len(waking), c.wakeGap, func(i int) load.Outcome { return d.Post(ctx, waking[i]) })
}
