package worker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/timing"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/migrate"
)

// eras tells apart the histories that a tenant has had, for embedded replicas and migrations. See [cluster.Record.Era].
//
// Stores can accept a loss with no worker's help. So they are asked, once for each head that a replica is served from,
// and once for each plan from which a tenant takes a migration.
type eras struct {
	*worker
	check   *cluster.EraCheck
	checked *hint.Cache[xxh3.Uint128, struct{}]
	noting  singleflight.Group
	started sync.Once
}

func (w *worker) newEras() *eras {
	return &eras{worker: w, check: w.binding.CheckEras(w.records), checked: hint.New[xxh3.Uint128, struct{}](1 << 14)}
}

func (e *eras) of(ctx context.Context, tenant string, head lease.Head) (string, error) {
	if err := e.check.Ensure(ctx); err != nil {
		return "", err
	}
	key := xxh3.Hash128(head.Append(nil))
	if _, checked := e.checked.Get(key); !checked && e.stores != nil {
		if err := e.noteLossesOfStores(ctx, tenant); err != nil {
			return "", fmt.Errorf("ask the stores for their losses: %w", err)
		}
		e.checked.Put(key, struct{}{})
	}
	return fmt.Sprint(e.Node.Cluster.Number) + e.records.Current().Era(tenant), nil
}

// checkRecord returns once [cluster.Record.Unconfirmed] holds if the record of before the call may have gone back.
// Its subscribers have been told by then.
func (e *eras) checkRecord(ctx context.Context) error {
	if err := e.check.Ensure(ctx); err != nil {
		return err
	}
	if err := e.noteLossOfRecord(ctx); err != nil {
		return err
	}
	return e.records.CatchUp(ctx, time.Time{})
}

// checkIfAmnesiac comes before a tenant's first SQL, since an old copy of the record may lack a migration that its application counts on.
func (e *eras) checkIfAmnesiac(ctx context.Context) error {
	hasSteps := func(p *migrate.Plan) bool { return len(p.Steps) > 0 }
	if !e.binding.Amnesiac() || !slices.ContainsFunc(migrate.Plans(e.records.Current()), hasSteps) {
		return nil
	}
	if err := e.check.Ensure(ctx); err != nil {
		return err
	}
	return e.records.CatchUp(ctx, time.Time{})
}

func (e *eras) noteLossOfRecord(ctx context.Context) error {
	losses, err := e.lossesOfRecord(ctx)
	if err == nil {
		err = e.note(ctx, losses)
	}
	if err != nil {
		return fmt.Errorf("ask the stores for their losses: %w", err)
	}
	return nil
}

// beforeFirstTenant learns of a loss that a store's flag has accepted, as is done when no worker serves, so that writes wait
// for the confirmation. If the stores don't answer, tenants open all the same, and the next check learns of it.
func (e *eras) beforeFirstTenant(ctx context.Context) {
	e.started.Do(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		if err := e.noteLossOfRecord(ctx); err != nil {
			e.Node.Logger.Info("tenants open before the worker knows whether storage has accepted a loss", "err", err)
		}
	})
}

// lossesOfRecord asks the group that has the cluster record, whose slot never moves.
func (w *worker) lossesOfRecord(ctx context.Context) (losses cluster.StoreLosses, err error) {
	if w.stores != nil {
		losses.ByGroup, err = w.stores.Losses(ctx, storage.RecordName, false)
	}
	return losses, err
}

// noteLossesOfStores asks every group once slots have moved, since the tenant may have come from any.
func (e *eras) noteLossesOfStores(ctx context.Context, tenant string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Hold)
	defer cancel()
	noted, now := e.records.Current().StoreLosses, cluster.StoreLosses{Map: e.stores.MapVersion()}
	if now.ByGroup, err = e.stores.Losses(ctx, tenant, now.Map > noted.Map); err != nil {
		return err
	}
	return e.note(ctx, now)
}

func (e *eras) note(ctx context.Context, now cluster.StoreLosses) error {
	if e.records.Current().StoreLosses.Covers(now) {
		return nil
	}
	_, err := parallel.Share(ctx, &e.noting, fmt.Sprint(now), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Hold) // others may share the change
		defer cancel()
		return e.records.Update(ctx, func(r *cluster.Record) error { r.NoteStoreLosses(now); return nil })
	})
	return err
}
