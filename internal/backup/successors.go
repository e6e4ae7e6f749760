package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage/s3"
)

// A backup takes a deletion as soon as it sees that, but a creation only if it comes to the name afterwards. So a tenant that is
// forked and then deleted, which is how one is renamed, could be under neither name.

// A rescan is a further scan of the same pass. It takes no tombstone, and copies no tenant again.
type rescan int

const (
	// A tenant that has taken another's name may be a successor too, so the first rescans take it, and with it a deletion.
	firstRescan rescan = iota + 1
	// The last takes only names that the snapshot lacks.
	lastRescan rescan = 3
)

// keeps says whether the scan leaves the copy was, which may be none, in place of what it has listed.
func (n rescan) keeps(was, listed entry) bool {
	return n > 0 && (!listed.head.Exists() || listed.head.Tenant == was.head.Tenant || n == lastRescan && was.Name != "")
}

// addSuccessors follows each scan that has taken a deletion with another, which adds the tenants that have been created meanwhile.
func (p *pass) addSuccessors(ctx context.Context, base string) (err error) {
	defer func() { p.rescan = 0 }()
	for p.rescan = firstRescan; p.metDeletion && p.rescan <= lastRescan && err == nil; p.rescan++ {
		p.metDeletion = false
		err = p.scanAgain(ctx, base)
	}
	return err
}

func (p *pass) scanAgain(ctx context.Context, base string) error {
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
	p.rest, p.next.Tenants = first, nil
	if changes.Complete {
		return p.scanChanged(ctx, first, changes.Tenants)
	}
	return p.scan(ctx, "tenants", first.entries(ctx, p.place), &p.next.Tenants)
}

// A deletion is one that a follower has fetched, and that waits for its successors. Its need holds back the tip's time meanwhile.
type deletion struct {
	round uint64    // in which it was fetched
	known time.Time // the first moment that was proved after that round. Each earlier creation has a need from before it
	take  func()
}

// takeDeletions ends the fetches of those whose successors are all copied or missed, given the round that is proved.
func (t *tracker) takeDeletions(proved uint64) {
	if len(t.deletions) == 0 {
		return
	}
	created := t.proved // all that was created before this is copied
	for name, n := range t.needs {
		if n.urgent && n.failures < missedAfter && !t.copies[name].exists() {
			created = earlier(created, n.since)
		}
	}
	for i := range t.deletions {
		if d := &t.deletions[i]; d.round < proved && d.known.IsZero() {
			d.known = t.proved
		}
	}
	for len(t.deletions) > 0 && !t.deletions[0].known.IsZero() && !created.Before(t.deletions[0].known) {
		t.deletions[0].take()
		t.deletions = t.deletions[1:]
	}
}

// A Dropped is a tenant that a restore lacks, though it may have been alive at the restore's moment.
type Dropped struct {
	Name, Aside string
	Replaced    bool // a later tenant has its name
}

// droppedSince returns those that were set aside after a time, and that the view lacks, even if another tenant has the name.
func (v *View) droppedSince(ctx context.Context, until time.Time) (dropped []Dropped, _ error) {
	asides, unread := Asides(ctx, v.place)
	seen := map[lease.TenantID]bool{}
	for _, aside := range slices.Backward(asides) {
		if aside.Time.Before(until) {
			continue
		}
		for was, err := range aside.tenants(ctx, v.place) {
			if err != nil {
				unread = err
				break
			}
			is, err := v.find(ctx, v.snapshot, was.Name)
			if err != nil && !errors.Is(err, errNotListed) {
				unread = err
			} else if is.head.Tenant != was.head.Tenant && !seen[was.head.Tenant] {
				dropped, seen[was.head.Tenant] = append(dropped, Dropped{was.Name, aside.ID, err == nil}), true
			}
		}
	}
	return dropped, unread
}
