package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/settings"
)

// newRestorer puts any backup that is being restored behind storage. It needs the worker's later parts only once a tenant is asked for.
func (w *worker) newRestorer(s storage.Storage) *restore.Restorer {
	return restore.New(restore.Config{
		Worker: w.Node.Name, Storage: s, Records: w.records, Open: w.openBackup, Revive: w.revive,
		Settled: func(ctx context.Context, name string) (lease.Head, error) { return w.provisioner.Settled(ctx, name) },
		Mine:    func(work string) bool { return w.elected(work)() }, Logger: w.Node.Logger,
	})
}

func (w *worker) runRestores() {
	news := make(chan struct{}, 1)
	w.records.OnChange(func(*cluster.Record) {
		parallel.Signal(news)
	})
	w.restorer.Run(w.ctx, news)
}

// planRestore returns what the cluster record is to say of an order, if this worker can read its backup.
func (w *worker) planRestore(ctx context.Context, order api.Rebuild) (cluster.Restore, error) {
	plan := cluster.Restore{Source: cluster.Source{Place: order.Place, KeyPlace: order.KeyPlace, Cut: order.Cut, Without: order.Without}}
	if order.Keys != nil {
		text, err := json.Marshal(order.Keys)
		if err != nil {
			return plan, err
		}
		plan.Keys = token.Seal(w.Node.Key(), text)
	}
	b, err := w.openBackup(ctx, plan.Source)
	if err != nil {
		return plan, api.Errorf(api.BadRequest, "%s can't read the backup (%v): every worker needs a directory at that very path, "+
			"and for a bucket, keys of its own or yours by --lend-keys", w.Node.Name, err)
	}
	plan.Shares = restore.Shares(b)
	return plan, nil
}

func (w *worker) openBackup(ctx context.Context, from cluster.Source) (restore.Backup, error) {
	var keys *api.BucketKeys
	if from.Keys != nil {
		text, err := token.Unseal(w.Node.Key(), from.Keys)
		if err == nil {
			err = json.Unmarshal(text, &keys)
		}
		if err != nil {
			return nil, fmt.Errorf("the keys that were lent: %w", err)
		}
	}
	return w.OpenBackup(ctx, from.Place, from.KeyPlace, keys, from.Cut, from.Without)
}

// revive returns the content with which a backup's tenant comes back.
func (w *worker) revive(ctx context.Context, f restore.Found, claim func() (lease.Number, error)) (lease.Content, error) {
	if settings, _ := settings.Read(f.Head.Settings); settings.Expires != 0 { // one whose settings can't be read is still restored
		if err := history.Remind(ctx, w.storage, f.Name, max(settings.Expires, w.clock.Now().Unix())); err != nil {
			return lease.Content{}, err
		}
	}
	content, err := replay.Fold(ctx, w.pages, f.Name, f.Head, f.Log, claim)
	if errors.Is(err, pages.ErrCorrupt) || errors.Is(err, storage.ErrNoFile) || api.CodeOf(err) == api.KeyDenied {
		err = fmt.Errorf("%w: %w", restore.ErrDamaged, err)
	}
	if f.Lagging != nil {
		content.Settings = f.Lagging(content.Settings)
	}
	if !f.Head.Cold() || len(f.Log) > 0 {
		content.SweepAt = lease.SweepNow
	}
	return content, err
}
