package fleet

import (
	"context"
	"errors"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
)

// An App is the traffic of `paddock bench app`, of all shards together. Each has proxies of its own, and a
// busiest tenant of its own.
type App struct {
	app.Population
	app.Habits
	Commits  float64 // a second
	Duration time.Duration
	Ramp     time.Duration
}

// Validate reports traffic that makes no sense.
func (a App) Validate(shard Shard) error {
	if a.Tenants < shard.Count || !(a.Commits > 0) || a.Ramp < 0 || a.Duration < time.Second {
		return errors.New("--tenants must be at least the number of shards, --commits positive, --duration at least 1s, and --ramp not negative")
	}
	return errors.Join(a.Population.Validate(), a.Habits.Validate())
}

// Create makes those of the shard's tenants that don't exist.
func (a App) Create(ctx context.Context, d *bench.Deployment, shard Shard) (app.Database, []*app.Tenant, error) {
	tenants := make([]*app.Tenant, shard.share(a.Tenants))
	for i := range tenants {
		tenants[i] = a.Tenant(shard.number(i))
	}
	db, err := app.OnPaddock(ctx, d, tenants, false)
	return db, tenants, err
}

// Run is [Run] for the application's traffic.
func (a App) Run(ctx context.Context, d *bench.Deployment, shard Shard, start time.Time, save func(Result) error) (Result, error) {
	result, err := newResult(ctx, d.Site, shard, a.Duration)
	if err != nil {
		return result, err
	}
	db, tenants, err := a.Create(ctx, d, shard)
	if err != nil {
		return result, err
	}
	traffic, err := app.Open(ctx, db, tenants, a.Habits, a.Seed<<16+uint64(shard.Index))
	if err != nil {
		return result, err
	}
	g := result.begin(d.Site, start)
	g.Ramp = a.Ramp
	traffic.Send(ctx, g, app.Mix, a.Commits/float64(shard.Count), 0)
	result.watch(ctx, g, d.Site, func() Own {
		return Own{traffic.Requests(), d.ProxyCPU().Seconds(), app.OwnCPU().Seconds()}
	})
	return result.finish(g, save, func() error { return traffic.Audit(ctx) })
}
