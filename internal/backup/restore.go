package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"paddock/api"
)

// Restore fills a new cluster from a snapshot. Tenants keep their ids, and so their tokens, limits, keys and
// history. It first passes rotated the cluster's new admin token, with which it can be run again if it is interrupted.
func Restore(ctx context.Context, cluster *Cluster, place Place, s *Snapshot, rotated func(adminToken string) error) error {
	order, err := json.Marshal(s.Cluster)
	if err != nil {
		return err
	}
	answer, err := cluster.send(ctx, http.MethodPut, "restores/"+s.ID, order)
	if err != nil {
		return err
	}
	var admin api.Token
	if err := json.Unmarshal(answer, &admin); err != nil {
		return err
	}
	cluster.token = admin.Token
	if err := rotated(admin.Token); err != nil {
		return err
	}
	budget := newBudget()
	restore := func(ctx context.Context, e entry) error {
		err := budget.each(ctx, e.Files, func(ctx context.Context, file *api.StoredFile) error {
			data, err := e.readFile(ctx, place, *file)
			if err == nil {
				_, err = cluster.send(ctx, http.MethodPut, filePath(e.Name, file.Name), data)
			}
			return err
		})
		if err == nil {
			err = cluster.put(ctx, namePath(e.Name), e.Stored)
		}
		if err != nil {
			return fmt.Errorf("restoring %s: %w", e.Name, err)
		}
		return nil
	}
	for _, names := range []index{s.Templates, s.Tenants} { // a tenant may be used as soon as it appears
		if err := names.each(ctx, place, restore); err != nil {
			return err
		}
	}
	_, err = cluster.send(ctx, http.MethodPost, "restores/finish", nil)
	return err
}

// each runs visit for the index's names side by side, and stops at the first error.
func (x index) each(ctx context.Context, place Place, visit func(context.Context, entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesAtOnce)
	for e, err := range x.entries(ctx, place) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return visit(ctx, e) })
	}
	return group.Wait()
}
