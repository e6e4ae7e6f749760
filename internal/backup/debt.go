package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

// A deleted tenant leaves the backup's tenants as soon as that is seen, so that no restore of the cluster brings it back.
// Its copy is set aside with its last commits. If those can't be read, they are owed, and a later try sets aside a second copy.

// A debt is a deleted tenant's name, a slash, and its id. So it is neither that tenant's name nor a namesake's.
type debt string

func debtOf(e entry) debt { return debt(e.Name + "/" + e.head.Tenant.String()) }

func isDebt(name string) bool { return strings.Contains(name, "/") }

func (d debt) name() string {
	name, _, _ := strings.Cut(string(d), "/")
	return name
}

// Lacking returns the names of the tenants that the snapshot has missed, and of the deleted ones whose last commits it owes.
func (s *Snapshot) Lacking() []string { return withDebts(s.Missed, s.Owed) }

func withDebts(missed []string, owed []debt) []string {
	names := slices.Clone(missed)
	for _, d := range owed {
		names = append(names, d.name())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

var errLastUnread = errors.New("a tenant of that name has been deleted, and its last commits can't be read: mend storage, or wait until the cluster no longer keeps that tenant")

// lastOf copies a tenant that the cluster keeps after its deletion, if that has commits that the place lacks, whose copy ends at known. Otherwise it returns none.
// It builds on was, which may be none.
func (c *copier) lastOf(ctx context.Context, d debt, was entry, known lease.Pos, run string) (entry, error) {
	name, id, _ := strings.Cut(string(d), "/")
	stored, err := get[api.StoredTail](ctx, c.cluster, namePath(name)+"/deleted/"+id)
	var last entry
	if err == nil {
		last, err = newEntry(row{Name: name, Head: stored.Head})
	}
	if api.CodeOf(err) == api.NotFound || err == nil && was.covers(last, known) {
		return entry{}, nil
	}
	if err == nil {
		last, err = c.newCapture(name, run, was, func(context.Context) (api.StoredTail, error) { return stored, nil }).try(ctx)
	}
	if err == nil {
		return last, nil
	}
	if err := c.blame(ctx, err); err != nil {
		return entry{}, err
	}
	c.log.Error("the last commits of a deleted tenant can't be backed up", "tenant", name, "error", err)
	if code := api.CodeOf(err); code == api.NotFound || code == "" && (errors.Is(err, pagefile.ErrCorrupt) || errors.Is(err, storage.ErrNoFile)) { // no later try would get them
		return entry{}, nil
	}
	return entry{}, errLastUnread
}

// pay returns nil once the last commits are set aside, or can no longer be had.
func (c *copier) pay(ctx context.Context, d debt, run string) error {
	was, then, err := c.asideOf(ctx, d)
	if err != nil {
		return placeError{err}
	}
	last, err := c.lastOf(ctx, d, was, was.end(), run)
	if err != nil || last.Name == "" {
		return err
	}
	if err := c.setAside(ctx, run, then, []entry{last}); err != nil {
		return placeError{err}
	}
	if left, err := last.filesIn(ctx, c.place); len(left) < len(last.Files) {
		return cmp.Or(err, fmt.Errorf("a prune has taken files that %s was copied with, so run it again", last.Name))
	}
	return nil
}

// asideOf returns the last copy of a deleted tenant, which is none after a prune, and the aside that has it.
func (c *copier) asideOf(ctx context.Context, d debt) (was entry, then Snapshot, _ error) {
	asides, _ := Asides(ctx, c.place) // a copy that can't be read is made afresh
	for _, s := range slices.Backward(asides) {
		if !slices.Contains(s.Aside, d.name()) {
			continue
		}
		if was, err := s.find(ctx, c.place, d.name()); err == nil && debtOf(was) == d {
			if s, err = loadSnapshot(ctx, c.place, snapshotKey(s.ID)); err != nil { // with its record
				return was, then, err
			}
			was.Files, err = was.filesIn(ctx, c.place)
			return was, *s, err
		}
	}
	now, err := c.cluster.describe(ctx, "cluster")
	return was, ofNoCopy(now), err
}
