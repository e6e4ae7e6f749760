package tenant

import (
	"context"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/cluster"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
)

// CheckOrigin returns what refuses an import of another group's file, unless the importer has said which migrations it has.
// Then it refuses a file that lists more.
func CheckOrigin(e *engine.Engine, records *cluster.Records) func(context.Context, *io.SectionReader, api.Import) error {
	return func(ctx context.Context, file *io.SectionReader, how api.Import) (refusal error) {
		if how.Branch {
			return nil
		}
		check := func(q migrate.Query) error { return migrate.CheckOrigin(q, how.Group) }
		if how.Has != "" {
			plan, err := migrate.NamedPlan(records.Current(), how.Group)
			if err != nil {
				return err
			}
			check = func(q migrate.Query) error { return plan.CheckHas(q, how.Has) }
		}
		// A file that can't be read is left to its check. If it passes that, its writer looks at the list again.
		_, _ = e.Edit(ctx, file, func(query func(string) ([][]any, error)) error {
			refusal = check(query)
			return nil
		})
		return refusal
	}
}

// Inspect implements [migrate.Local].
func (h *Host) Inspect(ctx context.Context, name string, head lease.Head, plan *migrate.Plan) (migrate.Progress, error) {
	return lookAtStored(ctx, h, name, head, plan.Look)
}

// Foresee implements [migrate.Local].
func (h *Host) Foresee(ctx context.Context, name string, head lease.Head, plan *migrate.Plan) (migrate.Preview, error) {
	return lookAtStored(ctx, h, name, head, plan.Foresee)
}

func lookAtStored[T any](ctx context.Context, h *Host, name string, head lease.Head,
	look func(migrate.Query, migrate.Progress, lease.Head) (T, error),
) (at T, _ error) {
	db, err := history.At(ctx, h.cfg.Pages, name, head, history.Point{TXID: &head.TXID}, replay.Forever)
	if err != nil {
		return at, err
	}
	defer db.Close()
	content := db.Snapshot()
	defer content.Release()
	_, err = h.cfg.Engine.Edit(ctx, content.Reader(ctx), func(query func(string) ([][]any, error)) (err error) {
		at, err = look(query, h.Progress(head), head)
		if _, spoilt := errors.AsType[*sqlcall.Error](err); spoilt { // so it will take no step
			return nil
		}
		return err
	})
	return at, err
}
