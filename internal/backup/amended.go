package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant"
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

// recount returns an entry's [restore.Found.Recount].
func (v *View) recount(e entry) func([]byte) []byte {
	var until time.Time
	if _, missed := slices.BinarySearch(v.snapshot.Missed, e.Name); !missed {
		owner := v.snapshot.owner(e.Name)
		if until = v.snapshot.Time; owner != nil {
			until = owner.Time
		} else if len(v.snapshot.Tips) == 0 { // its pass saw no amendment
			return nil
		}
	}
	settings, _ := tenant.ReadSettings(e.head.Settings) // or else nothing changes them
	plan := v.plans[settings.Group]
	if plan == nil || isTemplate(e.Name) || !plan.AmendedAfter(until) {
		return nil
	}
	if last := e.asOf(); last.After(until) {
		until = last
	}
	recount := func(settings []byte) []byte { return tenant.Outdated(settings, plan, until) }
	if len(e.Log) == 0 && bytes.Equal(recount(e.head.Settings), e.head.Settings) {
		return nil
	}
	return recount
}
