package worker

import (
	"context"
	"time"

	"paddock/internal/base/timing"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/migrate"
)

// This file has what the host of tenants asks of the cluster.

// hostCluster implements tenant.Cluster.
type hostCluster struct {
	records *cluster.Records
	node    *cluster.Node
	orders  *cluster.Orders
}

func (c hostCluster) Concurrent() bool              { return c.records.Current().Concurrent }
func (c hostCluster) Record() *cluster.Record       { return c.records.Current() }
func (c hostCluster) StorageSilence() time.Duration { return c.node.StorageSilence() }

func (c hostCluster) Reread(ctx context.Context) error {
	if err := c.records.Reread(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Hold) // a checkpoint may be waiting
	defer cancel()
	return c.orders.Check(ctx)
}

func (c hostCluster) Verify(ctx context.Context) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	return c.orders.Check(ctx)
}

func (c hostCluster) Refresh(ctx context.Context) error {
	_, err := c.records.Refresh(ctx)
	return err
}

// hostPlans implements tenant.Plans. It needs only what the worker has once it has joined, since a tenant may open before the rest has started.
type hostPlans struct {
	records *cluster.Records
	eras    *eras
}

func (p hostPlans) Check(ctx context.Context) error { return p.eras.checkRecord(ctx) }

func (p hostPlans) Planned() <-chan struct{} { return p.records.Enrolled() }

func (p hostPlans) Replan(ctx context.Context, since time.Time) error {
	p.eras.beforeFirstTenant(ctx)
	if err := p.records.CatchUp(ctx, since); err != nil {
		return err
	}
	return p.eras.checkIfAmnesiac(ctx)
}

func (p hostPlans) Revive(ctx context.Context, group string) error {
	return (&migrate.Fleet{Config: migrate.Config{Records: p.records}}).ReviveGroup(ctx, group)
}

func (p hostPlans) Promised(ctx context.Context, group string) (*migrate.Plan, error) {
	return migrate.Promised(p.records)(ctx, group)
}
