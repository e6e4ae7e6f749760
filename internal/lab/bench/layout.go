package bench

import (
	"context"
	"fmt"

	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// System opens so many small tenants of a layout, and returns them as a System.
func (s *Site) System(ctx context.Context, via Via, layout ledger.Layout, n int) (System, error) {
	tenants, err := s.laidOut(ctx, layout, n)
	if err != nil {
		return System{}, err
	}
	driver, err := s.Driver(via)
	if err != nil {
		return System{}, err
	}
	return System{
		Post: func(ctx context.Context, i int) load.Outcome { return driver.Post(ctx, tenants[i]) },
		CPU:  s.CPU,
		Audit: func(ctx context.Context) error {
			if err := s.Audit(ctx, tenants); err != nil || !layout.Migrates() {
				return err
			}
			return s.auditLives(ctx, tenants)
		},
	}, s.Wake(ctx, tenants)
}

func (s *Site) laidOut(ctx context.Context, layout ledger.Layout, n int) ([]*Tenant, error) {
	prefix := "bench"
	if layout != ledger.Plain {
		prefix += "-" + string(layout)
	}
	template, err := s.Template(ctx, SmallLedger, layout.Template())
	if err != nil {
		return nil, err
	}
	tenants, err := s.Tenants(ctx, prefix, n, template)
	if err != nil || !layout.Migrates() {
		return tenants, err
	}
	_, err = s.Step(ctx, "migrating tenants", n, func(ctx context.Context, i int) error {
		return s.Live(ctx, tenants[i].Name, layout, i)
	})
	if err != nil {
		return nil, err
	}
	return tenants, s.Sleep(ctx, tenants) // so that the measurement doesn't pay for the migrations' checkpoints
}

// Live has a tenant take its layout's migrations, unless it has them. They are the tenant's own SQL,
// since the cluster's migrations would stay for good, and reach every other tenant too.
func (s *Site) Live(ctx context.Context, name string, layout ledger.Layout, number int) error {
	db := s.Admin.Tenant(name)
	var lived int64
	if err := db.QueryRow(ctx, ledger.Lived).Scan(&lived); err != nil || lived > 0 {
		return err
	}
	return db.Script(ctx, layout.Life(number))
}

func (s *Site) auditLives(ctx context.Context, tenants []*Tenant) error {
	_, err := s.Step(ctx, "auditing migrated indexes", len(tenants), func(ctx context.Context, i int) error {
		if err := ledger.AuditLife(ctx, i, s.Query(tenants[i])); err != nil {
			return fmt.Errorf("tenant %s: %w", tenants[i].Name, err)
		}
		return nil
	})
	return err
}
