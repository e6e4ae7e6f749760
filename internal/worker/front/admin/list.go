package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/provision"
)

const (
	// fillTime is how long a listing goes on past deleted and unwanted tenants, before it returns a short page.
	fillTime = 2 * time.Second
	// leastRead is the fewest heads that a listing asks storage for, since some may be tombstones.
	leastRead = 100
	// takeoverWait is how long a listing waits for a tenant that is changing writer to get its next head.
	takeoverWait  = 2 * time.Second
	settledAtOnce = 32
	askedAtOnce   = 8 // of one writer
)

// List returns one page of tenants, in order of name.
func (t *Tenants) List(ctx context.Context, only api.TenantFilter, limit int) (api.TenantList, error) {
	if only.Prefix != "" && !lease.ValidName(only.Prefix) {
		return api.TenantList{}, api.Errorf(api.BadRequest, "no tenant's name can start with %.80q", only.Prefix)
	}
	group, err := t.findGroup(ctx, only.Group)
	if err != nil {
		return api.TenantList{}, err
	}
	// Nobody knows the group of a tenant whose head can't be read.
	q := storage.Query{Prefix: only.Prefix, After: only.After, Limit: min(limit, maxPage), KeepUnreadable: only.Group == ""}
	page, err := t.existing(ctx, q, func(head lease.Head) bool {
		return only.Group == "" || t.Migrations.Local.Membership(head).Group == group
	})
	list := api.TenantList{Tenants: []api.TenantEntry{}, Next: page.Next}
	revives := true
	for _, e := range page.Entries {
		if e.Unreadable {
			list.Tenants = append(list.Tenants, api.TenantEntry{Name: e.Name, State: api.TenantUnreadable})
			continue
		}
		d, _ := t.describe(e.Name, e.Head)                                 // one whose settings can't be read is still listed
		revives = revives && t.Migrations.ReviveGroup(ctx, d.Group) == nil // or else a later listing does it
		list.Tenants = append(list.Tenants, api.TenantEntry{
			Name: d.Name, ID: d.ID, State: d.State, Writer: d.Writer, SizeBytes: d.SizeBytes, Usage: d.Usage, Kind: d.Kind,
			Held: d.Held, WritesRefused: d.WritesRefused,
		})
	}
	if t.Fleet != nil {
		askWriters(ctx, list.Tenants, t.Fleet.answers, func(ctx context.Context, i int) (api.Tenant, bool) {
			return t.live(ctx, page.Entries[i].Name, page.Entries[i].Head)
		})
	}
	return list, err
}

// askWriters brings up to date what the heads say of open tenants' troubles, and marks as stale those for which it gets no answer in time.
func askWriters(ctx context.Context, listed []api.TenantEntry, answers func(context.Context, string) bool, live func(context.Context, int) (api.Tenant, bool)) {
	byWriter := map[string][]int{}
	for i, entry := range listed {
		if entry.State == api.TenantOpen {
			listed[i].Stale, byWriter[entry.Writer] = true, append(byWriter[entry.Writer], i)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*showWait)
	defer cancel()
	parallel.Do(slices.Collect(maps.Keys(byWriter)), func(writer string) {
		if !answers(ctx, writer) {
			return
		}
		var asking errgroup.Group
		asking.SetLimit(askedAtOnce)
		for _, i := range byWriter[writer] {
			asking.Go(func() error {
				if now, ok := live(ctx, i); ok {
					listed[i].Held, listed[i].WritesRefused, listed[i].Stale = now.Held, now.WritesRefused, false
				}
				return nil
			})
		}
		_ = asking.Wait() // none fails
	})
}

// answers asks the node itself, since the membership lags, and stands still without the coordinators.
func (f *Fleet) answers(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, showWait)
	defer cancel()
	if m, known := f.Node.View().Member(node); known && m.State == cluster.Down {
		return false
	}
	_, err := f.Node.Peers().Call(ctx, node, peer.Time)
	return err == nil
}

// existing returns a page of heads that are settled, exist and are wanted. It may be short, or empty, before the end.
func (t *Tenants) existing(ctx context.Context, q storage.Query, wanted func(lease.Head) bool) (storage.Page, error) {
	limit := q.Limit
	q.Limit = max(limit, leastRead)
	return read(ctx, func(ctx context.Context) (found storage.Page, _ error) {
		began := time.Now()
		for page, err := range storage.Pages(ctx, t.Storage, q) {
			if err == nil {
				err = t.settle(ctx, page.Entries, false)
			}
			if err != nil {
				return storage.Page{}, err
			}
			for _, e := range page.Entries {
				if e.Unreadable || e.Head.Exists() && wanted(e.Head) {
					found.Entries = append(found.Entries, e)
				}
			}
			if len(found.Entries) > limit {
				return storage.FirstPage(found.Entries, limit), nil
			}
			if found.Next = page.Next; len(found.Entries) == limit || time.Since(began) > fillTime {
				break
			}
		}
		return found, nil
	})
}

// settle replaces each head that is in doubt with one that no later claim can miss (S3).
// If lenient, one that stays in doubt counts as unreadable.
func (t *Tenants) settle(ctx context.Context, entries []storage.Entry, lenient bool) error {
	giveUp := time.Now().Add(takeoverWait)
	settling, ctx := errgroup.WithContext(ctx)
	settling.SetLimit(settledAtOnce)
	for i := range entries {
		if entries[i].Doubt != storage.Settled {
			settling.Go(func() error { return t.settleEntry(ctx, &entries[i], giveUp, lenient) })
		}
	}
	return settling.Wait()
}

// settleEntry can't claim an open tenant, and so waits for whoever has. If that takes long, the takeover is
// stuck or has failed, and a head that two stores have is the one that its next try will find.
func (t *Tenants) settleEntry(ctx context.Context, e *storage.Entry, giveUp time.Time, lenient bool) error {
	for {
		head, err := t.Provisioner.Settled(ctx, e.Name)
		if !errors.Is(err, provision.ErrUnsettled) {
			e.Head = head
			return err
		}
		if time.Now().After(giveUp) || !ctxtime.Sleep(ctx, showPause) {
			break
		}
	}
	page, err := t.Storage.List(ctx, storage.Query{Prefix: e.Name, Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Entries) == 0 || page.Entries[0].Name != e.Name || page.Entries[0].Doubt == storage.Lone {
		if e.Unreadable = true; lenient {
			return nil
		}
		return fmt.Errorf("its stores disagree about %s, which is changing writer", e.Name)
	}
	*e = page.Entries[0]
	return nil
}

// scan visits the names with the prefix whose heads exist.
func scan(ctx context.Context, s storage.Storage, prefix string, visit func(storage.Entry)) error {
	for e, err := range storage.Scan(ctx, s, prefix) {
		if err != nil {
			return noStorage(err)
		}
		visit(e)
	}
	return nil
}
