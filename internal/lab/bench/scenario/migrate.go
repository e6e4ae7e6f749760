package scenario

import (
	"context"
	"net/http"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
)

// Migrate changes the schema of many open tenants while they post.
type Migrate struct {
	Tenants int
	Rate    float64
	SQL     string
}

// Run implements Scenario.
func (c Migrate) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	const path = "/v1/migrations"
	return perform(ctx, lab, 3, func(s *stage) error {
		tenants, err := s.open(ctx, "migrated", c.Tenants, bench.SmallLedger)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		s.Open("post", c.Rate, postUnevenly(ctx, d, tenants))
		s.Await(ctx, settle)

		start := time.Now()
		var status api.MigrationStatus
		err = s.Admin.Call(ctx, http.MethodPost, path, api.AddMigrations{Migration: api.Migration{Name: "bench", SQL: c.SQL}, Baseline: api.Baseline{Has: api.HasNone}}, &status.Rollout)
		for ; err == nil && status.OpenWaiting > 0; time.Sleep(500 * time.Millisecond) {
			err = s.Admin.Call(ctx, http.MethodGet, path+"?after=~", nil, &status) // lists no tenants
		}
		took, end := time.Since(start), s.Second()+2
		s.Await(ctx, end)
		before, during := s.waits(1, settle), s.waits(settle, end)
		if err == nil {
			err = s.Admin.Call(ctx, http.MethodGet, path, nil, &status)
		}
		if err != nil {
			return err
		}

		s.atMost("p99, ms", during.P99, 50)
		s.note("p99 before, ms", before.P99)
		s.note("slowest commit, ms", during.Max)
		s.note("time to migrate them all, s", took.Seconds())
		s.atLeast("tenants migrated", float64(status.Migrations[0].Applied), float64(c.Tenants))
		s.noFailures()
		return nil
	})
}
