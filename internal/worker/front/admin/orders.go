package admin

import (
	"context"
	"strings"

	"paddock/api"
	"paddock/internal/cluster"
)

// An order is a change of the cluster record that a worker could act against until it hears of it. Neither the removal of
// a worker nor a recovery may be one, since those must work without its answer.

// order stores a change at once, and then calls [Fleet.Confirm].
func (f *Fleet) order(ctx context.Context, change func(*cluster.Record) error) error {
	if err := f.store(ctx, change); err != nil {
		return err
	}
	return f.Confirm(ctx)
}

// Confirm succeeds once every worker has this one's cluster record, and otherwise names those that may lack it. One that is
// listed as down must answer too, since it may only have lost the coordinators. One that starts later reads the record first.
func (f *Fleet) Confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	switch untold, err := f.announceToAll(ctx); {
	case len(untold) > 0:
		return api.Errorf(api.OutcomeUnknown, "the change is stored, and the workers that answer obey it, but %s didn't answer and may go on without it: "+
			"repeat this once that is back, or once `paddock node remove` has removed it", strings.Join(untold, ", "))
	case err != nil:
		return api.Errorf(api.OutcomeUnknown, "the change is stored, but some worker may not have heard of it, so repeat this: %v", err)
	}
	return nil
}
