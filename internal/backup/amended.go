package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

var errAmended = errors.New("a migration was amended meanwhile")

// checkUnamended fails unless the migrations have only grown. Otherwise a tenant that was copied before
// a rollback would pass for having taken the corrected SQL.
func checkUnamended(before, after api.StoredCluster) error {
	var was, is cluster.Record
	if err := errors.Join(json.Unmarshal(before.Record, &was), json.Unmarshal(after.Record, &is)); err != nil {
		return err
	}
	for _, now := range migrate.Plans(&is) {
		old, err := migrate.PlanOf(&was, now.Group)
		if err != nil {
			return err
		}
		for i, step := range now.Steps {
			if i < len(old.Steps) && step.SQL != old.Steps[i].SQL || i >= len(old.Steps) && step.Amendments > 0 {
				return errAmended
			}
		}
	}
	return nil
}

// plansOf returns the plans of a cluster, by group. A restore refuses a record that can't be read.
func plansOf(c api.StoredCluster) map[string]*migrate.Plan {
	plans := map[string]*migrate.Plan{}
	if record := new(cluster.Record); json.Unmarshal(c.Record, record) == nil {
		for _, plan := range migrate.Plans(record) {
			plans[plan.Group] = plan
		}
	}
	return plans
}

// until returns a time before which a copy has all that was acknowledged.
func (s *Snapshot) until(e entry) (until time.Time) {
	switch _, missed := slices.BinarySearch(s.Missed, e.Name); {
	case missed:
	case s.owner(e.Name) != nil:
		until = s.owner(e.Name).Time
	case len(s.Tips) == 0: // its pass saw no amendment up to its end
		until = s.Cluster.Time
	default:
		until = s.Time
	}
	if last := e.asOf(); last.After(until) {
		return last
	}
	return until
}

// lagging returns an entry's [restore.Found.Lagging].
func (v *View) lagging(e entry) func([]byte) []byte {
	its, _ := settings.Read(e.head.Settings) // or else nothing changes them
	plan := v.plans()[its.Group]
	if plan == nil || len(plan.Steps) == 0 || storage.IsTemplate(e.Name) {
		return nil
	}
	_, missed := slices.BinarySearch(v.snapshot.Missed, e.Name)
	note := func(stored []byte) []byte { return settings.Lagging(stored, plan, v.snapshot.until(e), missed) }
	if len(e.Log) == 0 && bytes.Equal(note(e.head.Settings), e.head.Settings) {
		return nil
	}
	return note
}

// CheckAmendments refuses a copy that ran a migration which has been amended since, in its snapshot or in the cluster that is to have it.
// For a token that may not read the cluster's record, it goes by the snapshot alone.
func (c Copy) CheckAmendments(ctx context.Context, into *Cluster) error {
	if c.Branch || c.progress.Level == 0 {
		return nil
	}
	now, err := get[api.StoredCluster](ctx, into, "follow/cluster")
	if err != nil && api.CodeOf(err) != api.Forbidden {
		return err
	}
	return c.plan.CheckCurrent(c.progress, c.txid, c.until, plansOf(now)[c.plan.Group])
}
