package tenant

import (
	"context"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/tags"
)

func (t *tenant) isIdle(now time.Duration) bool { return t.life.State().Quiet() && t.isUnused(now) }

// isUnused says whether no SQL has come for long enough, and no stream is open.
func (t *tenant) isUnused(now time.Duration) bool {
	if now-t.used.get() < t.host.cfg.IdleAfter && t.used.get() >= t.host.surplusBefore.get() {
		return false
	}
	d := t.data.Load()
	return d == nil || !d.sql.Busy()
}

// sleep makes the tenant cold (F3), and returns a head like the one that it published.
func (t *tenant) sleep(ctx context.Context, kind lifecycle.Kind) (lease.Head, error) {
	head, err := t.retire(ctx, kind, t.tenure.Sleep)
	if err == nil {
		t.host.arrivals.slept.Put(t.name, struct{}{})
	}
	return head, err
}

// retire runs a job that stores all the tenant's commits, and has publish make that checkpoint its last (F3).
func (t *tenant) retire(ctx context.Context, kind lifecycle.Kind, publish func(context.Context, lease.Content) error) (lease.Head, error) {
	head, j := lease.Head{Tenant: t.id}, t.begin(kind)
	var endSaving func(error) error
	err := j.run(func(step lifecycle.Step) (err error) {
		switch d := t.data.Load(); step {
		case lifecycle.Store:
			if endSaving == nil {
				endSaving = t.saver.beginSaving()
			}
			head.Content, err = t.saver.upload(ctx, d, true)
			if tagged, unread := tags.Of(t.name, head, t.host.cfg.Cluster.Record()); err == nil && unread == nil {
				head.SweepAt = history.Earlier(head.SweepAt, tagged.DueAt())
			}
			return err
		case lifecycle.Retire:
			head.Version = t.tenure.Head().Version
			d.db.Offer()
			return publish(ctx, head.Content)
		default:
			return j.perform(ctx, step)
		}
	})
	if endSaving != nil {
		err = endSaving(err)
	}
	return head, err
}
