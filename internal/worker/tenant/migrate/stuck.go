package migrate

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// A tenant's head says whether it is stuck, but only a scan of all heads would find one that has gone cold.
// So the first failure of each attempt at a step is noted in the plan too, where the status sees it.

// Stuck returns the names of the migrations that have failed on some tenant since they were last retried.
func (p *Plan) Stuck() (names []string) {
	for _, s := range p.Steps {
		if s.Failures > s.Attempt {
			names = append(names, s.Name)
		}
	}
	return names
}

// noteFailure puts this worker's latest failure into the plan, unless it is there or has been retried.
func (f *Fleet) noteFailure(ctx context.Context) error {
	failed := f.Local.LastFailure()
	if failed == nil || failed == f.noted {
		return nil
	}
	plan, err := ReadPlan(f.Records.Current().Migrations)
	if err == nil && !slices.Contains(plan.Stuck(), failed.Name) {
		_, err = f.changeStep(ctx, failed.Name, func(s *Step) { s.Failures = max(s.Failures, failed.Attempt+1) })
	}
	if err == nil {
		f.noted = failed
	}
	return err
}

// Collector returns the gauge of migrations that are stuck.
func (f *Fleet) Collector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_migrations_stuck", Help: "Migrations that have failed on some tenant of the cluster since they were last retried.",
	}, func() float64 {
		plan, _ := ReadPlan(f.Records.Current().Migrations) // one that can't be read is logged when it comes
		return float64(len(plan.Stuck()))
	})
}
