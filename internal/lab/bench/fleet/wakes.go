package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// idleGroup keeps the storm's migrations from all other tenants.
const idleGroup = "bench-idle"

// Wakes is a storm, of all shards together: idle tenants that are a migration behind each post once.
type Wakes struct {
	Tenants  int
	Rate     float64       // of wakes, a second
	After    time.Duration // from the start until the first
	Duration time.Duration // from the start until the audit, which wakes them all again
	Via      bench.Via
}

func (w Wakes) validate(shard Shard) error {
	if w.Tenants < shard.Count || !(w.Rate > 0) || w.After < 0 {
		return errors.New("--tenants must be at least the number of shards, --rate positive, and --after not negative")
	}
	if needed := w.After.Seconds() + float64(w.Tenants+shard.Count)/w.Rate + 1; w.Duration.Seconds() < needed {
		return fmt.Errorf("at that --rate, the storm needs a --duration of %.0fs or more", needed+1)
	}
	return nil
}

func idleName(shard Shard, i int) string { return fmt.Sprintf("idle-%d", shard.number(i)) }

// Create makes those of the shard's tenants that don't exist. It gives each a file of its own, and leaves them all cold.
func (w Wakes) Create(ctx context.Context, site *bench.Site, shard Shard) error {
	template, err := site.Template(ctx, bench.SmallLedger, "")
	if err != nil {
		return err
	}
	err = bench.Persist(ctx, func() error {
		_, err := site.Admin.CreateGroup(ctx, idleGroup)
		return err
	})
	if err != nil {
		return err
	}
	_, err = site.Step(ctx, "creating tenants", shard.share(w.Tenants), func(ctx context.Context, i int) error {
		name := idleName(shard, i)
		if err := site.CreateIn(ctx, idleGroup, name, template); err != nil {
			return err
		}
		return grow(ctx, site, name, template.History+2, "")
	})
	return err
}

// Run is [Run] for the storm. The first shard adds the migration, which is a new one in each run.
func (w Wakes) Run(ctx context.Context, site *bench.Site, shard Shard, start time.Time, save func(Result) error) (Result, error) {
	if err := w.validate(shard); err != nil {
		return Result{}, err
	}
	result, err := newResult(ctx, site, shard, w.Duration)
	if err != nil {
		return result, err
	}
	tenants, err := w.prepare(ctx, site, shard)
	if err != nil {
		return result, err
	}
	driver, err := site.Driver(w.Via)
	if err != nil {
		return result, err
	}
	g := result.begin(site, start)
	gap := time.Duration(float64(shard.Count) / w.Rate * float64(time.Second))
	first := w.After + gap*time.Duration(shard.Index)/time.Duration(shard.Count) // so that the shards take turns
	g.EachAfter(first, "wake", len(tenants), gap, func(i int) load.Outcome { return driver.Post(ctx, tenants[i]) })
	result.watch(ctx, g, site, nil)
	return result.finish(g, save, func() error { return site.Audit(ctx, tenants) })
}

func (w Wakes) prepare(ctx context.Context, site *bench.Site, shard Shard) ([]*bench.Tenant, error) {
	template, err := site.Template(ctx, bench.SmallLedger, "")
	if err != nil {
		return nil, err
	}
	tenants := make([]*bench.Tenant, shard.share(w.Tenants))
	_, err = site.Step(ctx, "getting tokens", len(tenants), func(ctx context.Context, i int) (err error) {
		tenants[i], err = site.Tenant(ctx, idleName(shard, i), template)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w\nThis run needs %d tenants from `paddock bench fleet wakes --create`", err, w.Tenants)
	}
	if shard.Index > 0 {
		return tenants, nil
	}
	name := fmt.Sprint("due_", time.Now().UnixMilli())
	migration := api.AddMigrations{Migration: api.Migration{Name: name, SQL: "ALTER TABLE entries ADD COLUMN " + name + " INTEGER"}, Baseline: api.Baseline{Has: api.HasNone}}
	return tenants, bench.Persist(ctx, func() error {
		return site.Admin.Call(ctx, http.MethodPost, "/v1/migrations?group="+idleGroup, migration, new(api.Rollout))
	})
}
