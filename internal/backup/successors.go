package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/storage/s3"
)

// A backup takes a deletion as soon as it sees that, but a creation only if it comes to the name afterwards. So a tenant that is
// forked and then deleted, which is how one is renamed, could be under neither name.

// addSuccessors follows a scan that has met a deletion. It goes over the names again, and adds the tenants that have been created
// meanwhile. It takes no further deletion, and copies no tenant again.
func (p *pass) addSuccessors(ctx context.Context, base string) error {
	if !p.metDeletion {
		return nil
	}
	var changes api.StoredChanges
	if p.scope.Complete {
		var err error
		if changes, err = p.cluster.changes(ctx, p.scope.place, base); err != nil {
			return err
		}
	}
	first := p.next.Tenants
	for _, part := range first {
		p.stored[part.Hash], p.present[xxh3.HashString(part.key())] = part, s3.UnknownSize
	}
	p.onlyNew, p.rest, p.next.Tenants = true, first, nil
	defer func() { p.onlyNew = false }()
	if changes.Complete {
		return p.scanChanged(ctx, first, changes.Tenants)
	}
	return p.scan(ctx, "tenants", first.entries(ctx, p.place), &p.next.Tenants)
}

// A Dropped is a tenant that a restore lacks, though it may have been alive at the restore's moment.
type Dropped struct{ Name, Aside string }

// droppedSince returns those that were set aside after a time, and that the view lacks.
func (v *View) droppedSince(ctx context.Context, until time.Time) (dropped []Dropped, _ error) {
	asides, unread := Asides(ctx, v.place)
	seen := map[string]bool{}
	for _, aside := range slices.Backward(asides) {
		for _, name := range aside.Aside {
			if aside.Time.Before(until) || seen[name] {
				continue
			}
			seen[name] = true
			if _, err := v.find(ctx, v.snapshot, name); errors.Is(err, errNotListed) {
				dropped = append(dropped, Dropped{name, aside.ID})
			} else if err != nil {
				unread = err
			}
		}
	}
	return dropped, unread
}
