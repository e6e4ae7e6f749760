package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/chore"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

const (
	tidyTimeout = 5 * time.Minute
	stragglers  = 30 * time.Second
	// compactRetry is how long a tenant waits after a compaction that failed. It costs far more than a sweep, and can wait.
	compactRetry = time.Hour
	// heldRetry is how long a tenant under a legal hold waits for its next visit, in case the hold's lifting fails to call the janitor.
	heldRetry = 24 * time.Hour
	// lastStraggler is how long after a deletion an upload is still looked for.
	lastStraggler = 24 * time.Hour
)

// A Janitor expires the history of cold tenants without waking them, and that of deleted ones
// once they are no longer kept. It seals and ends the tags of both. It asks storage which heads are due, so idle tenants cost it nothing.
//
// Every worker has one. That of the worker which is active finds the work (rounds.go, plan.go), and all of them do it.
// A visit goes only by the head that it has claimed and by a record that it has read since, so it matters not who makes it, or who asked.
type Janitor struct {
	Storage storage.Storage
	Cache   *pages.Cache
	Sealer  *Sealer
	Record  func() *cluster.Record
	// Reread, if set, is as in [tags.Authority]. Nothing expires without that.
	Reread func(context.Context) error
	// Active says whether this worker should find the work now. Several at once are safe,
	// but get in each other's way.
	Active func() bool
	Crew   *chore.Crew
	// Distant says that storage takes tens of milliseconds for a call, bears many at once, and charges for each listing.
	Distant bool
	// Expire deletes the tenant of a name, if that is a branch whose time has passed.
	Expire func(ctx context.Context, name string, passed time.Time) (deleted bool, _ error)
	// EndTags, if set, ends the groups' tags whose time has passed.
	EndTags func(ctx context.Context, passed time.Time) error
	Metrics prometheus.Registerer
	Logger  *slog.Logger

	shared
	plan plan
}

var errNotDue = errors.New("the tenant is open, or has been tidied")

// passed is the time by which things expire. No single clock can move it forward.
func (j *Janitor) passed() time.Time { return j.Cache.Clock().Passed() }

func (j *Janitor) reread(ctx context.Context) error {
	if j.Reread == nil {
		return nil
	}
	return j.Reread(ctx)
}

var errNoTenant = errors.New("the head is no tenant's")

// tenantIn returns the live or the deleted tenant of a head, or [errNoTenant].
func tenantIn(name string, head lease.Head, record *cluster.Record) (tags.Tenant, error) {
	if !head.Exists() || !deleted.IsKey(name) && !lease.ValidName(name) {
		return tags.Tenant{}, errNoTenant
	}
	if !deleted.IsKey(name) {
		return tags.Of(name, head, record)
	}
	kept, err := deleted.Read(name, head)
	if err != nil {
		return tags.Tenant{Name: kept.Name, Keeping: cluster.Keeping{Hold: record.LegalHolds[kept.Name], Damage: err}}, err
	}
	return OfDeleted(kept, record)
}

// permit is for the tenant of a head that the janitor has claimed.
func (j *Janitor) permit(ctx context.Context, name string, head lease.Head) (tags.Permit, error) {
	p, err := tags.Authority{Passed: j.passed, Reread: j.reread, Record: j.Record}.Permit(ctx, func(r *cluster.Record) (tags.Tenant, error) {
		if deleted.IsKey(name) {
			return tenantIn(name, head, r)
		}
		return tags.Of(name, head, r)
	})
	return p, cmp.Or(err, p.Keeping.Damage)
}

// dueBy is at least 1, the sweep time of a deleted tenant, whose files go whatever the time is.
func (j *Janitor) dueBy() int64 { return max(j.passed().Unix(), 1) }

func (j *Janitor) due(head lease.Head) bool {
	return head.Cold() && head.SweepAt > 0 && head.SweepAt <= j.dueBy()
}

// tidy settles a head that no longer names the expired files (F4), deletes them, and only then
// publishes when to come back. So a janitor that dies on the way leaves the tenant due.
func (j *Janitor) tidy(ctx context.Context, name string) error {
	planned := termsOf(j.Record())
	head, err := storage.UpdateUnless(ctx, j.Storage, name, func(state storage.State) (bool, error) {
		if !j.due(state.Head) {
			return true, errNotDue
		}
		t, _ := tenantIn(name, state.Head, j.Record())
		return false, t.Keeping.Damage
	}, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !j.due(head) {
			return head, errNotDue
		}
		if deleted.IsKey(name) {
			return j.review(ctx, name, head)
		}
		if isReminder(name) {
			return head, nil
		}
		return j.shorten(ctx, name, head)
	})
	if err != nil {
		return err
	}
	head, notBefore, err := j.tendTags(ctx, name, head)
	if err != nil {
		return err
	}
	if head.SweepAt, err = j.sweep(ctx, name, head); err != nil {
		return err
	}
	if head.Deleted {
		head = deleted.Emptied(name, head)
	} else if historyIsOver(name, head) {
		if head, err = j.compact(ctx, name, head); err != nil {
			return err
		}
	}
	if head.SweepAt != 0 {
		head.SweepAt = max(head.SweepAt, notBefore)
	}
	head.Seq++
	if err := j.Storage.Publish(ctx, name, head); err != nil {
		return err
	}
	// A plan under new terms may have passed this name meanwhile, and taken it for due.
	if err := j.reread(ctx); err != nil || termsOf(j.Record()) == planned {
		return err
	}
	return j.advance(ctx, name, j.Record())
}

// historyIsOver says whether a head is that of a tenant which has had a history, and has none left. A template's files never
// move, since other heads name them. A tag's files stay whatever moves, since every sweep spares them.
func historyIsOver(name string, head lease.Head) bool {
	m, err := pagefile.ParseManifest(head.Manifest)
	return err == nil && lease.ValidName(name) && m.Latest.Number > 0 && m.Oldest.Number == m.Latest.Number
}

// compact moves such a tenant's content out of the files that it shares with the expired history, and deletes those.
// It comes after the sweep, so that full storage or a damaged page never keeps the rest from expiring.
// The head that it returns is the last that it settled, with the next sweep time.
func (j *Janitor) compact(ctx context.Context, name string, head lease.Head) (lease.Head, error) {
	compacting, cancel := context.WithTimeout(ctx, tidyTimeout/2)
	defer cancel()
	content, err := replay.Compact(compacting, j.Cache, name, head)
	if errors.Is(err, storage.ErrStale) || ctx.Err() != nil {
		return head, cmp.Or(err, ctx.Err())
	}
	if err != nil {
		j.Logger.Warn("can't move a cold tenant out of the files of its expired history; will try again", "tenant", name, "error", err)
		head.SweepAt = Earlier(head.SweepAt, j.Cache.Clock().Now().Add(compactRetry).Unix())
		return head, nil
	}
	head.Seq, head.Content = head.Seq+1, content
	head.SweepAt = lease.SweepNow
	if err := j.Storage.Publish(ctx, name, head); err != nil {
		return head, err
	}
	next, err := j.sweep(ctx, name, head)
	head.SweepAt = Earlier(content.SweepAt, next)
	return head, err
}

// shorten returns a live tenant's head without the history that has expired.
func (j *Janitor) shorten(ctx context.Context, name string, head lease.Head) (lease.Head, error) {
	if head.Deleted {
		return head, nil
	}
	files, manifest, err := j.Cache.Files(name, head)
	if err != nil {
		return head, err
	}
	permit, err := j.permit(ctx, name, head)
	if err != nil {
		return head, err
	}
	manifest = manifest.Before(j.Cache.Clock().Date())
	if cutoff, expires := permit.Cutoff(); expires {
		manifest, err = files.Expire(ctx, manifest, cutoff)
	}
	head.Manifest = manifest.Bytes()
	return head, err
}

// sweep deletes what the settled head doesn't name, and returns when there will be more.
func (j *Janitor) sweep(ctx context.Context, name string, head lease.Head) (int64, error) {
	if deleted.IsKey(name) {
		return j.sweepKept(ctx, name, head)
	}
	if isReminder(name) {
		return j.heed(ctx, name)
	}
	if head.Deleted {
		j.Cache.Purge(head.Tenant)
		if err := deleted.Keep(ctx, j.Storage, name, head, j.Cache.Clock().Latest()); err != nil {
			return 0, err
		}
		return j.secondVisit(head), deleted.Sweep(ctx, j.Storage, name, head)
	}
	files, manifest, err := j.Cache.Files(name, head)
	if err != nil {
		return 0, err
	}
	return plannedVisit(name, head, j.Record()), pages.SweepCold(ctx, files, head.Lease, manifest)
}

// nextVisit returns when to look again for what is left of a tenant that ended at the given time, or 0. Storage may take
// any time to store an upload that was given up, so the visits come at growing intervals.
func (j *Janitor) nextVisit(ended time.Time) int64 {
	now := j.Cache.Clock().Now()
	if ended.IsZero() {
		return now.Add(stragglers).Unix()
	}
	age := now.Sub(ended)
	if age > lastStraggler {
		return 0
	}
	return now.Add(max(age/2, stragglers)).Unix()
}

// secondVisit returns when to look at a tombstone's files again, or 0. An upload of a creation
// that failed may land after the first look.
func (j *Janitor) secondVisit(tombstone lease.Head) int64 {
	if tombstone.SweepAt != 1 {
		return 0
	}
	return j.Cache.Clock().Now().Add(stragglers).Unix()
}
