package migrate

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

const (
	listPage  = 1000
	maxNamed  = 1000 // tenants in each of a status's lists
	maxSample = 1000
	// surveyTime is how long one call may spend on listing tenants.
	surveyTime = 4 * time.Second
)

// each calls visit for the plan's tenants after the given one, a page at a time while more says so.
// Those include any whose head is unreadable, since nothing says which plan it follows. It returns where to go on, or "" at the end.
func (f *Fleet) each(ctx context.Context, after string, more func() bool, visit func(storage.Entry)) (next string, err error) {
	return f.eachHead(ctx, after, more, func(e storage.Entry) {
		if e.Head.Exists() || e.Unreadable {
			visit(e)
		}
	})
}

func (f *Fleet) follows(head lease.Head) bool {
	return f.Local.Membership(head) == Membership{Group: f.group}
}

// eachHead is [Fleet.each] with the tombstones too.
func (f *Fleet) eachHead(ctx context.Context, after string, more func() bool, visit func(storage.Entry)) (next string, err error) {
	for page, err := range storage.Pages(ctx, f.Storage, storage.Query{After: after, Limit: listPage, KeepUnreadable: true}) {
		if err != nil {
			return after, api.Errorf(api.Unavailable, "listing tenants: %v", err)
		}
		for _, entry := range page.Entries {
			if entry.Unreadable || f.follows(entry.Head) {
				visit(entry)
			}
		}
		if after = page.Next; after != "" && !more() {
			break
		}
	}
	return after, nil
}

func within(d time.Duration) func() bool {
	start := time.Now()
	return func() bool { return time.Since(start) < d }
}

// DryRun runs SQL on some tenants, after the migrations that they are due, and drops what it changes.
func (f *Fleet) DryRun(ctx context.Context, d api.DryRun) (api.DryRunReport, error) {
	var err error
	scripts := append([]string{d.SQL}, d.Then...)
	for i := 0; i < len(scripts) && err == nil; i++ {
		if scripts[i], err = upHalf(scripts[i]); err == nil {
			err = checkWhole(fmt.Sprint(i+1, " of the dry run"), scripts[i])
		}
	}
	order, tenants := Order{DryRun: scripts[0], Then: scripts[1:]}, d.Tenants
	switch {
	case err != nil:
		return api.DryRunReport{}, err
	case order.DryRun == "":
		return api.DryRunReport{}, api.Errorf(api.BadRequest, "a dry run needs SQL")
	case d.Sample < 0 || max(d.Sample, len(tenants)) > maxSample:
		return api.DryRunReport{}, api.Errorf(api.BadRequest, "a dry run takes 1 to %d tenants", maxSample)
	case len(tenants) == 0:
		if tenants, err = f.sample(ctx, cmp.Or(d.Sample, 10)); err != nil {
			return api.DryRunReport{}, err
		}
	}
	// After one refusal, the others' waits would only add up.
	results, err := parallel.TryMap(ctx, 4, tenants, func(ctx context.Context, tenant string) (api.MigrationResult, error) {
		return f.order(ctx, tenant, order)
	})
	return api.DryRunReport{Results: results}, err
}

// sample picks n tenants evenly from as many as can be listed in surveyTime.
func (f *Fleet) sample(ctx context.Context, n int) (names []string, err error) {
	seen := 0
	_, err = f.each(ctx, "", within(surveyTime), func(e storage.Entry) {
		if e.Unreadable {
			return
		}
		seen++
		if len(names) < n {
			names = append(names, e.Name)
		} else if i := rand.IntN(seen); i < n {
			names[i] = e.Name
		}
	})
	slices.Sort(names)
	return names, err
}
