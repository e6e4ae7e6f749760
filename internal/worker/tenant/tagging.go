package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/tags"
)

// This file is the writer's part in tags. The janitor does the same for cold tenants.

// A failed sealing is tried again after sealRetry, and then after twice as long each time, up to lastSealRetry.
const sealRetry, lastSealRetry = 2 * time.Second, time.Hour

// sealLimits are low, since a group's tag comes to all its open tenants at once, and each is read whole.
var sealLimits = pace.Limits{Floor: 1, Usual: 2, Ceiling: 4}

// tagging is the state of an open tenant's tags.
type tagging struct {
	turn     semaphore // held for all of a change of the table
	verdict  atomic.Pointer[tagVerdict]
	retry    moment
	failures int // in a row; only the host's queue uses it
}

// A tagVerdict is what follows from one head and one cluster record.
type tagVerdict struct {
	head   lease.Version
	record *cluster.Record
	span   time.Duration // of the history that must stay
	dueAt  int64
}

// judge goes by the published head. A table that is later than that has every tag which that one has sealed and must keep.
func (g *tagging) judge(t *tenant) *tagVerdict {
	head, record := t.tenure.Head(), t.host.cfg.Cluster.Record()
	if v := g.verdict.Load(); v != nil && v.head == head.Version && v.record == record {
		return v
	}
	v := &tagVerdict{head: head.Version, record: record, span: cluster.Forever}
	if tagged, err := tags.Of(t.name, head, record); err == nil {
		v.span, v.dueAt = tagged.Span(), tagged.DueAt()
	}
	g.verdict.Store(v)
	return v
}

func (t *tenant) tagsDue(now time.Duration) bool {
	at := t.tagging.judge(t).dueAt
	return at != 0 && now >= t.tagging.retry.get() && at <= t.host.cfg.Clock.Passed().Unix()
}

// tendTags is the job of the host's queue for tags. A tenant that has become idle is left to the janitor.
func (t *tenant) tendTags() {
	if now := t.host.now(); ended(t.tenure) || t.isIdle(now) || !t.tagsDue(now) {
		return
	}
	ctx, cancel := context.WithTimeout(pace.WithRank(t.host.ctx, pace.Background), time.Hour)
	defer cancel()
	out, err := t.changeTags(ctx, history.Order{})
	if err == nil {
		err = out.Left
	}
	g := &t.tagging
	if err == nil || ended(t.tenure) || t.host.ctx.Err() != nil {
		g.failures = 0
		return
	}
	t.host.cfg.Logger.Warn("can't seal or end a tenant's tags, so its history stays; will try again", "tenant", t.name, "error", err)
	g.retry.set(t.host.now() + jitter(min(sealRetry<<min(g.failures, 16), lastSealRetry)))
	g.failures++
}

// changeTags returns once a head has the new table.
func (t *tenant) changeTags(ctx context.Context, order history.Order) (out history.Outcome, err error) {
	if err := t.tagging.turn.acquire(ctx); err != nil {
		return out, err
	}
	defer t.tagging.turn.release()
	defer t.saver.pinPast(cluster.Forever)() // so no sweep takes the new files for old ones, either
	d, err := t.open(ctx)
	if err != nil {
		return out, err
	}
	cfg := &t.host.cfg
	c := history.Change{Order: order, Lease: func() lease.Number { return t.tenure.Head().Lease }, Renew: t.tenure.Renew}
	if c.Permit, err = t.permit(ctx, t.tenure.Head()); err != nil {
		return out, err
	}
	if err := d.awaitDated(ctx); err != nil {
		return out, err
	}
	head, err := t.saver.checkpoint(ctx)
	if err == nil {
		err = t.tenure.Await(ctx, head.TXID, true) // a later writer may have commits from before AsOf
	}
	if c.Record = cfg.Cluster.Record(); err == nil {
		c.Tenant, err = tags.Of(t.name, head, c.Record)
	}
	if err == nil {
		out, err = cfg.Sealer.Apply(ctx, c)
	}
	if err != nil || out.Tags == c.Manifest.Tags {
		return out, err
	}
	return out, t.publishTags(ctx, c.Keeping, out.Tags)
}

// publishTags looks for a legal hold as the tenant's only checkpoint, since the call that places one waits for those.
func (t *tenant) publishTags(ctx context.Context, by cluster.Keeping, table pagefile.Tags) error {
	_, err := t.saver.checkpointAfter(ctx, func(d *data) error {
		if err := t.host.cfg.Cluster.Refresh(ctx); err != nil {
			return err
		}
		if by.Hold == nil && t.keeping().Hold != nil {
			return errHeldMeanwhile
		}
		return d.db.SetTags(ctx, table)
	})
	return err
}

var errHeldMeanwhile = errors.New("a legal hold was placed while the tenant's tags were being changed")

// tag carries out a call.Tag request.
func tag(ctx context.Context, a *attempt, order history.Order) (call.Answer, error) {
	if !a.t.tenure.Inherited() {
		defer a.t.sleepSoonIfUnused()
	}
	if err := a.awaitPoint(ctx, order.At); err != nil {
		return call.Answer{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute+3*provision.Allowance(a.d.db.Size()))
	defer cancel()
	out, err := a.t.changeTags(ctx, order)
	if err != nil {
		return call.Answer{}, err
	}
	body, err := json.Marshal(out.Tag)
	return call.Answer{Route: a.t.tenure.Route(), Body: body}, err
}

// awaitPoint returns once no more commits can come before a point.
func (a *attempt) awaitPoint(ctx context.Context, at api.Point) error {
	point, err := history.PointOf(at, 0)
	if err != nil || at.AtTime == nil && at.AtTag == "" {
		return err
	}
	if err := point.Await(ctx, a.host.cfg.Clock); err != nil {
		return err
	}
	if at.AtTag != "" {
		if err := a.host.cfg.Cluster.Refresh(ctx); err != nil {
			return err
		}
		if g := a.host.cfg.Cluster.Record().Tag(a.t.member.Group, api.PlainTagName(at.AtTag)); g != nil {
			point.Time = g.Time
		}
	}
	if !point.Time.IsZero() {
		if err := history.AwaitSettled(ctx, a.host.cfg.Clock, point.Time); err != nil {
			return err
		}
	}
	return a.d.awaitDated(ctx)
}

// A dating counts twice for each commit: before it takes its date, and once it is in the log or has failed.
// Only the holder of the write turn changes it.
type dating struct{ count atomic.Uint64 }

func (d *dating) step() { d.count.Add(1) }

// awaitDated returns once every commit that is dated before the call is in the log. It holds up no commit.
func (d *data) awaitDated(ctx context.Context) error {
	for seen := d.dating.count.Load(); seen%2 == 1 && d.dating.count.Load() == seen; {
		if !ctxtime.Sleep(ctx, 200*time.Microsecond) {
			return ctx.Err()
		}
	}
	return nil
}
