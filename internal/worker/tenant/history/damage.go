package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// A head that can't be read stays due, so each round comes back to it, and the worker that made the last visit reports it.
const (
	damageReported = time.Minute
	mostDamaged    = 20
)

// Damage has the tenants of which a janitor expires nothing, since it can't read what they must keep. Its zero value is ready.
type Damage struct {
	mu    sync.Mutex
	found map[string]damaged // by the name in storage
}

type damaged struct {
	why string
	at  time.Time
}

func (d *Damage) note(name string, why error) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.found, name); why != nil && len(d.found) < mostDamaged {
		if d.found == nil {
			d.found = map[string]damaged{}
		}
		d.found[name] = damaged{fmt.Sprintf("%.200v", why), time.Now()}
	}
}

// Tenants returns what is wrong with each.
func (d *Damage) Tenants() map[string]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.found, func(_ string, one damaged) bool { return time.Since(one.at) > damageReported })
	all := map[string]string{}
	for name, one := range d.found {
		if deleted.IsKey(name) {
			name = "the deleted " + deleted.NameIn(name)
		}
		all[name] = one.why
	}
	return all
}

// noteIfUnreadable follows a visit that has failed. Only a listing tells a head that storage finds damaged from an outage.
func (j *Janitor) noteIfUnreadable(ctx context.Context, name string, failure error) {
	page, err := j.Storage.List(ctx, storage.Query{Names: []string{name}, Limit: 1, KeepUnreadable: true})
	if err == nil && len(page.Entries) > 0 && page.Entries[0].Unreadable {
		j.Damage.note(name, failure)
	}
}

var errNoTenant = errors.New("the head is no tenant's")

// tenantIn returns the live or the deleted tenant of a head, or [errNoTenant].
func tenantIn(name string, head lease.Head, record *cluster.Record) (tags.Tenant, error) {
	if !head.Exists() || !deleted.IsKey(name) && !lease.ValidName(name) {
		return tags.Tenant{}, errNoTenant
	}
	if !deleted.IsKey(name) {
		return tags.Of(name, head, record)
	}
	kept, err := deleted.Read(name, head)
	if err != nil {
		return tags.Tenant{Name: kept.Name, Keeping: cluster.Keeping{Hold: record.LegalHolds[kept.Name], Damage: err}}, err
	}
	return OfDeleted(kept, record)
}
