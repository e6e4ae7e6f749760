package past

import (
	"context"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

const (
	// A worker keeps so many moments open, and so many of one tenant.
	maxViews, maxTenantViews = 512, 16
	// idleFor is how long it keeps one that nobody uses, and how long it goes by what it has found while no head or record changes.
	idleFor = time.Minute
)

// A viewKey is a read-only name, and the id that its caller's token is for, if any.
type viewKey struct {
	name string
	id   lease.TenantID
}

// A view is a moment that is open.
type view struct {
	tenant  string
	content content
	pages   *pages.DB
	sql     *engine.Database
	lister  lister

	// Guarded by the table's mutex.
	basis   basis
	users   int
	used    time.Time
	dropped bool
}

// content says what a view shows.
type content struct {
	id   lease.TenantID
	tag  cluster.TagID
	era  string // txids are used again after a loss
	txid lease.TXID
	from int64 // the time of the checkpoint, or of the sealed tag, that it is built on
}

// A basis is what the finding of a moment rested on.
type basis struct {
	head   lease.Version
	record *cluster.Record
	at     time.Time // zero if it must be found for each request
}

func (b basis) holds(now basis) bool {
	return b.head == now.head && b.record == now.record && now.at.Sub(b.at) < idleFor
}

func (v *view) idle() bool { return v.users == 0 && !v.sql.Busy() }

// views is the table of those that are open.
type views struct {
	mu   sync.Mutex
	open map[viewKey]*view
}

// use returns a view whose basis still holds, or nil. The caller must leave it.
func (t *views) use(key viewKey, now basis) *view {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v := t.open[key]; v != nil && v.basis.holds(now) {
		v.users++
		return v
	}
	return nil
}

// renew is use for a moment that has been found again. A view that is built on other files stays only for the sake of its transactions.
func (t *views) renew(key viewKey, found content, on basis) *view {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.open[key]
	if v == nil {
		return nil
	}
	if was := v.content; was != found && (v.idle() || was.id != found.id || was.tag != found.tag || was.era != found.era) {
		t.drop(key)
		return nil
	}
	v.basis, v.users = on, v.users+1
	return v
}

// add takes a new view, and returns the one to use, which is another if a rival was quicker. The caller must leave that.
func (t *views) add(key viewKey, v *view) (*view, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if rival := t.open[key]; rival != nil && rival.content == v.content {
		v.close()
		rival.users++
		return rival, nil
	}
	t.drop(key)
	if !t.makeRoom(maxTenantViews, func(o *view) bool { return o.tenant == v.tenant }) || !t.makeRoom(maxViews, func(*view) bool { return true }) {
		v.close()
		return nil, api.Errorf(api.Overloaded, "this worker has %d moments of the past in use, or %d of this tenant's", maxViews, maxTenantViews)
	}
	v.users, t.open[key] = 1, v
	return v, nil
}

// makeRoom says whether there are fewer than so many views of a kind, if need be after dropping the one that has been idle longest.
func (t *views) makeRoom(limit int, ofKind func(*view) bool) bool {
	var oldest viewKey
	count := 0
	for key, v := range t.open {
		if ofKind(v) {
			if count++; v.idle() && (oldest == viewKey{} || v.used.Before(t.open[oldest].used)) {
				oldest = key
			}
		}
	}
	if count >= limit {
		t.drop(oldest)
	}
	return count < limit || oldest != viewKey{}
}

// leave ends a use. If that has failed for want of a file, the next request finds the moment afresh.
func (t *views) leave(key viewKey, v *view, spoilt bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if spoilt && t.open[key] == v {
		t.drop(key)
	}
	if v.users, v.used = v.users-1, time.Now(); v.dropped && v.users == 0 {
		v.close()
	}
}

func (t *views) forget(key viewKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(key)
}

func (t *views) drop(key viewKey) {
	v := t.open[key]
	if v == nil {
		return
	}
	delete(t.open, key)
	if v.dropped = true; v.users == 0 {
		v.close()
	}
}

func (v *view) close() {
	v.sql.Close()
	v.pages.Close()
}

// run closes the views that nobody uses, until ctx ends.
func (t *views) run(ctx context.Context) {
	for tick := time.Tick(idleFor / 4); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		t.mu.Lock()
		for key, v := range t.open {
			if v.idle() && time.Since(v.used) > idleFor {
				t.drop(key)
			}
		}
		t.mu.Unlock()
	}
}

func (t *views) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.open)
}
