package tenant

import (
	"context"
	"time"

	"paddock/internal/worker/tenant/migrate"
)

// This file keeps a tenant serving if it changes writers before or during a migration, which then begins again.

const (
	// handoverTime is how long a tenant that has left before its migration still counts as waiting here, since its
	// next writer may not count it yet. That only keeps a promise from being stored early.
	handoverTime = 2 * time.Second
	// schemaPoll is how often the requests that wait for such a tenant's migrations look whether they still must.
	schemaPoll = 100 * time.Millisecond
)

// awaitSchema returns once the tenant has taken its migrations, or may serve without them.
func (t *tenant) awaitSchema(ctx context.Context) error {
	if !t.tenure.Inherited() {
		return t.migrate(ctx, nil)
	}
	if plan, err := t.plan(ctx); err != nil || t.hasTaken(plan) {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- t.migrate(ctx, nil) }()
	for t.migrated.Load() == nil {
		select {
		case err := <-done:
			return err
		case <-time.After(schemaPoll):
		}
	}
	return nil
}

// serveMeanwhile lets a tenant that was open under its last writer serve as in a rollout, unless it lacks a step that
// has been promised. It needs the write turn.
func (t *tenant) serveMeanwhile(ctx context.Context, q migrate.Query, at migrate.Progress) error {
	if t.migrated.Load() != nil || !t.tenure.Inherited() {
		return nil
	}
	promised, err := t.host.cfg.Plans.Promised(ctx, t.member.Group)
	if err != nil {
		return nil //nolint:nilerr // it serves when it has taken the step
	}
	if _, lacks := promised.For(t.name).Next(at); lacks {
		return nil
	}
	pin, err := at.Pin(q)
	if err == nil {
		t.pin.Store(pin)
		t.migrated.Store(new(migrate.Plan))
	}
	return err
}

// noteDeparture is told of each tenure that has ended.
func (h *Host) noteDeparture(t *tenant) {
	if t.migrated.Load() == nil || !t.awaitsMigration() {
		return
	}
	if _, behind := t.currentPlan().For(t.name).Next(t.settings.Load().Migration); behind {
		t.group.handingOver.set(h.now() + handoverTime)
	}
}
