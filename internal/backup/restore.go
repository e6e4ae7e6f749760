package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/clients/delivery"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

// RestoreOptions are an operator's choices for [Restore].
type RestoreOptions struct {
	KeepTokens bool
	Without    []string // names that are left out, as storage spells them; a template's tenants go with it
}

// Restore fills a new cluster from a snapshot. Tenants keep their ids, limits, keys and history.
// It first passes rotated the cluster's new admin token, with which it can be run again if it is interrupted.
// A worker that wasn't told of that token stops nothing, since each tenant's writer checks tokens again.
// It returns the tenants that it left out, apart from those that an earlier run restored.
func Restore(ctx context.Context, cluster *Cluster, place Place, s *Snapshot, o RestoreOptions, rotated func(admin api.Token) error) (left []string, _ error) {
	for _, name := range o.Without {
		if _, err := s.find(ctx, place, name); errors.Is(err, errNotListed) && !slices.Contains(s.Missed, name) {
			return nil, fmt.Errorf("can't leave out %w (a template goes by %sNAME)", err, storage.TemplatePrefix)
		}
	}
	admin, err := exchange[api.Token](ctx, cluster, http.MethodPut, "restores/"+s.ID, api.Rebuild{StoredCluster: s.Cluster, KeepTokens: o.KeepTokens})
	if err != nil {
		return nil, err
	}
	cluster.token = admin.Token
	if err := rotated(admin); err != nil {
		return nil, err
	}
	budget := newBudget()
	var mu sync.Mutex
	problems := map[string]error{}
	restore := func(ctx context.Context, e entry) (err error) {
		template := e.template()
		mu.Lock()
		unwanted, orphan := slices.Contains(o.Without, e.Name) || template != "" && slices.Contains(o.Without, template), problems[template] != nil
		mu.Unlock()
		switch {
		case unwanted && strings.HasPrefix(e.Name, storage.TemplatePrefix):
			return nil
		case unwanted:
			has, err := cluster.has(ctx, e)
			mu.Lock()
			defer mu.Unlock()
			if !has {
				left = append(left, e.Name)
			}
			return err
		case orphan:
			err = fmt.Errorf("it needs %s, and goes with that: %w", template, fs.ErrNotExist)
		default:
			if err = cluster.restore(ctx, place, budget, e); err == nil {
				return nil
			}
		}
		err = fmt.Errorf("restoring %s: %w", e.Name, err)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) && api.CodeOf(err) != api.AlreadyExists {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		problems[e.Name] = err // it stops no name that doesn't need this one
		return nil
	}
	if err := s.Templates.each(ctx, place, restore); err != nil { // first, since a tenant may be used as soon as it appears
		return nil, err
	}
	if err := s.Tenants.each(ctx, place, restore); err != nil {
		return nil, err
	}
	if len(problems) > 0 {
		return nil, fmt.Errorf("all but %d names are restored; mend these and run it again, or give each up with --without NAME:\n%w", len(problems), errors.Join(slices.Collect(maps.Values(problems))...))
	}
	_, err = cluster.send(ctx, http.MethodPost, "restores/finish", nil)
	return left, err
}

// template returns the name of the template whose files the tenant shares, or "".
func (e entry) template() string {
	manifest, _ := pagefile.ParseManifest(e.head.Manifest) // a tenant that has no data has none
	return manifest.Template.Name
}

// has says whether the cluster has that very tenant.
func (c *Cluster) has(ctx context.Context, e entry) (bool, error) {
	reply, err := c.sender.Send(ctx, &delivery.Request{Method: http.MethodGet, Path: "/v1/tenants/" + url.PathEscape(e.Name), Token: c.token, Repeatable: true})
	var now api.Tenant
	if err == nil {
		err = json.Unmarshal(reply.Body, &now)
	}
	if err != nil && api.CodeOf(err) != api.TenantNotFound {
		return false, fmt.Errorf("can't tell whether %s is restored already: %w", e.Name, err)
	}
	return now.ID == e.head.Tenant.String(), nil
}

func (c *Cluster) restore(ctx context.Context, place Place, budget budget, e entry) error {
	stored := api.Stored{Name: e.Name, Head: e.Head}
	if len(e.Files) > 0 { // the cluster needs only the highest lease among them
		newest := slices.MaxFunc(e.Files, func(a, b file) int { return cmp.Compare(pagefile.WrittenBy(a.Name), pagefile.WrittenBy(b.Name)) })
		stored.Files = []api.StoredFile{newest.StoredFile}
	}
	reserved, err := exchange[api.Reservation](ctx, c, http.MethodPost, namePath(e.Name), stored)
	if err != nil || reserved.Lease == 0 {
		return err
	}
	under := fmt.Sprint("?lease=", reserved.Lease)
	if err := budget.each(ctx, e.Files, func(ctx context.Context, f *file) error {
		data, err := e.readFile(ctx, place, *f)
		if err == nil {
			_, err = c.send(ctx, http.MethodPut, filePath(e.Name, f.Name)+under, data)
		}
		return err
	}); err != nil {
		return err
	}
	return c.put(ctx, namePath(e.Name)+under, stored)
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
