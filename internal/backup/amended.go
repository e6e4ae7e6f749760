package backup

import (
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
