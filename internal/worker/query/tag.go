package query

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
)

// chooseTag has a query read the groups' tags of a name, and expect the migrations that each group had at its tag's time.
func (f *Fleet) chooseTag(ctx context.Context, record *cluster.Record, name string, chosen *choice, at *position) error {
	if err := api.CheckTagName(name); err != nil {
		return err
	}
	chosen.Tags = map[string]cluster.TagID{}
	migrations, amendments := map[string]int{}, map[string]int{}
	for group := range record.Tags {
		tag := record.Tag(group, name)
		if tag == nil || chosen.Group != nil && *chosen.Group != group {
			continue
		}
		plan, err := migrate.PlanOf(record, group)
		if err == nil {
			err = history.AwaitSettled(ctx, f.Clock, tag.Time)
		}
		if err != nil {
			return err
		}
		chosen.Tags[group], migrations[group] = tag.ID, plan.AddedBy(tag.Time)
		chosen.leftBehind += tag.LeftBehind
		amendments[group] = plan.Amendments(migrations[group])
	}
	if len(chosen.Tags) == 0 {
		return api.Errorf(api.OutOfRange, "no chosen group has a tag %s: `paddock tag list --group GROUP` shows those that are kept", name)
	}
	if at.migrations == nil {
		at.migrations, at.amendments = migrations, amendments
	}
	return nil
}

// checkWhole comes after the last tenant of a listing, so that no sum over a part passes for the whole.
func (c choice) checkWhole() error {
	if c.leftBehind == 0 {
		return nil
	}
	return api.Errorf(api.OutOfRange, "this cluster was restored from a backup, and so the tag may lack %d tenants that were deleted or given up, which only the old place has. "+
		"All the others have been read: to ask for just those, list them with --tenants", c.leftBehind)
}

func (s *batchRun) readTag(ctx context.Context, it item, order job.Order) ([]byte, error) {
	turn, err := s.reading.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer s.leave(turn, time.Now())
	line, err := s.RunTag(ctx, it.name, it.head, s.Filter.Tags, order)
	switch {
	case line != nil:
		s.coldReads.Inc()
	case err == nil && s.Filter.Named:
		err = api.Errorf(api.OutOfRange, "the tag has no tenant %q: there was none at its time, or that was still unused, a branch or in another group, or it has been purged", it.name)
	}
	return line, err
}
