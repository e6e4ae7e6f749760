package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

// captureTries outlasts history that expires while its tenant's files are being copied.
const captureTries = 5

// A placeError is a write that failed, which is no fault of the tenant's.
type placeError struct{ error }

func (e placeError) Unwrap() error { return e.error }

// A capture is the copying of one name.
type capture struct {
	*pass
	name string
	was  entry

	mu     sync.Mutex
	tenant lease.TenantID
	have   map[string]file // that tenant's files in the place
}

// capture copies one name. It returns the zero value if that has been deleted. One tenant's trouble
// doesn't cost the others their backup.
func (p *pass) capture(ctx context.Context, name string, was entry) (r record, err error) {
	p.changed.Add(1)
	c := &capture{pass: p, name: name, was: was, tenant: was.head.Tenant, have: map[string]file{}}
	for _, f := range p.stillThere(was) {
		c.have[f.Name] = f
	}
	for range captureTries {
		r, err = c.try(ctx)
		if code := api.CodeOf(err); code != api.NotFound && code != api.Conflict {
			break
		}
	}
	if _, fatal := errors.AsType[placeError](err); fatal || ctx.Err() != nil {
		return record{}, fmt.Errorf("backing up %s: %w", name, cmp.Or(err, ctx.Err()))
	}
	if err == nil || api.CodeOf(err) == api.TenantNotFound {
		return r, nil
	}
	if _, err := get[api.StoredCluster](ctx, p.cluster, "cluster"); err != nil { // then no other would fare better
		return record{}, err
	}
	return p.miss(name, was, err), nil
}

func (c *capture) try(ctx context.Context) (record, error) {
	stored, err := get[api.Stored](ctx, c.cluster, namePath(c.name))
	if err != nil {
		return record{}, err
	}
	e, err := newEntry(record{Name: c.name, Head: stored.Head, Checked: true})
	if err != nil {
		return record{}, err
	}
	manifest, err := pagefile.ParseManifest(e.head.Manifest)
	if err != nil {
		return record{}, err
	}
	if e.head.Tenant != c.tenant {
		c.tenant, c.have = e.head.Tenant, map[string]file{}
	}
	listed, lacking := map[string]bool{}, []file(nil)
	for _, f := range stored.Files {
		if listed[f.Name] = true; c.have[f.Name].Name == "" || c.have[f.Name].Size != f.Size {
			lacking = append(lacking, file{f, c.next.ID})
		}
	}
	if err := c.budget.each(ctx, lacking, func(ctx context.Context, f *file) error { return c.copy(ctx, e, *f) }); err != nil {
		return record{}, err
	}

	// What storage no longer lists has mostly expired. But it may have been lost, and ours be the last copy.
	e.Files = slices.SortedFunc(maps.Values(c.have), func(a, b file) int { return cmp.Compare(a.Name, b.Name) })
	v := c.auditor.audit(ctx, e, c.known(e))
	if v.content != nil {
		return record{}, v.content
	}
	e.Files = slices.DeleteFunc(e.Files, func(f file) bool {
		_, needed := v.needs[f.Name]
		if needed && !listed[f.Name] {
			c.log.Warn("storage has lost a file that the backup has: restore the tenant", "tenant", c.name, "file", f.Name)
		}
		return !listed[f.Name] && !needed && !manifest.Retains(f.Name) && v.history == nil
	})
	if v.history != nil {
		c.noteGap(v.history)
		e.Checked = errors.Is(v.history, storage.ErrNoFile) // anything else may pass
	}
	return e.record, nil
}

func (c *capture) copy(ctx context.Context, e entry, f file) error {
	data, err := c.cluster.readFile(ctx, c.name, f)
	if err != nil {
		return err
	}
	if err := c.place.Put(ctx, e.fileKey(f), data); err != nil {
		return placeError{err}
	}
	f.Hash = xxh3.Hash(data)
	c.copied.Add(f.Size)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.have[f.Name] = f
	return nil
}

// known returns the checkpoint up to which the tenant's history was checked before, if there is one.
func (c *capture) known(e entry) pagefile.Link {
	if !c.was.Checked || c.was.head.Tenant != e.head.Tenant || len(c.stillThere(c.was)) < len(c.was.Files) {
		return pagefile.Link{}
	}
	m, _ := pagefile.ParseManifest(c.was.head.Manifest) // it has been checked
	return m.Latest
}

func (c *capture) noteGap(why error) {
	c.log.Error("part of a tenant's history can't be backed up", "tenant", c.name, "error", why)
	c.pass.mu.Lock()
	defer c.pass.mu.Unlock()
	c.gaps = append(c.gaps, c.name)
}
