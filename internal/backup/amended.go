package backup

import (
	"context"
	"encoding/json"
	"errors"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/migrate"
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
			if i < len(old.Steps) && step.SQL != old.Steps[i].SQL || i >= len(old.Steps) && len(step.Was) > 0 {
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
	return c.plan.CheckCurrent(c.progress, c.txid, plansOf(now)[c.plan.Group])
}
