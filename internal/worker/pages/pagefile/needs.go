package pagefile

import (
	"context"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
)

// Needs are files of a tenant's own, by name, each with how many of its bytes are read.
type Needs map[string]int64

// AddBlock adds the file of a block.
func (n Needs) AddBlock(k Block) { n.add(k.file, k.at.end) }

// AddCatalog adds the files of a catalog's pages and sections.
func (n Needs) AddCatalog(c Catalog) {
	for id, end := range c.extents() {
		n.add(id, end)
	}
}

func (n Needs) add(id FileID, end uint32) {
	if id.Lease != 0 && !id.Shared {
		n[id.String()] = max(n[id.String()], int64(end))
	}
}

func (n Needs) has(id FileID) bool {
	_, ok := n[id.String()]
	return ok
}

// Shared says whether a block lies in a file of the tenant's template.
func (k Block) Shared() bool { return k.file.Shared }

// WrittenBy returns the lease that wrote a block, or 0 if it isn't the tenant's own.
func (k Block) WrittenBy() lease.Number {
	if k.file.Shared {
		return 0
	}
	return k.file.Lease
}

// Retains says whether a file is no older than the oldest checkpoint, so that no sweep deletes it for its age (F4).
func (m Manifest) Retains(file string) bool {
	id, ok := parseFileID(file)
	return ok && id.Compare(m.boundary()) >= 0
}

func (m Manifest) boundary() FileID {
	if id := m.Oldest.Catalog.file; !id.Shared {
		return id
	}
	return FileID{}
}

// AddNeeds adds the files that it takes to open a catalog, and returns that unless it is a template's.
func (b Blocks) AddNeeds(ctx context.Context, needs Needs, k Block) (Catalog, error) {
	needs.AddBlock(k)
	if k.Shared() { // the template has all of it
		return Catalog{}, nil
	}
	c, err := b.Catalog(ctx, k)
	if err == nil {
		needs.AddCatalog(c)
	}
	return c, err
}

// Needed has the files that a manifest needs however old they are. Beside those it needs only the ones that it [Manifest.Retains].
type Needed struct{ Content, Tags, History Needs }

// Needed is the one place that says which of a tenant's old files must stay. The writer's sweep, the janitor's, a deleted
// tenant's and a backup all go by it. After an error it has what it could find.
func (b Blocks) Needed(ctx context.Context, m Manifest) (Needed, error) {
	n := Needed{Needs{}, Needs{}, Needs{}}
	_, err := b.AddNeeds(ctx, n.Content, m.Latest.Catalog)
	if err == nil && m.Oldest.Catalog != m.Latest.Catalog {
		_, err = b.AddNeeds(ctx, n.History, m.Oldest.Catalog)
	}
	if err == nil {
		var table TagTable
		table, err = b.TagTable(ctx, m.Tags)
		n.Tags = table.Files
		n.Tags.AddBlock(m.Tags.Table)
	}
	return n, err
}

// AddTo adds all of them to needs.
func (n Needed) AddTo(needs Needs) Needs {
	for _, some := range []Needs{n.Content, n.Tags, n.History} {
		for name, end := range some {
			needs[name] = max(needs[name], end)
		}
	}
	return needs
}

// OnlyTags returns a manifest that needs no file but those of m's tags.
func (m Manifest) OnlyTags() Manifest {
	only := NewManifest(Block{}, clock.At(m.Began())) // which says what tags of its group are from before its time
	only.Template, only.Tags, only.Key = m.Template, m.Tags, m.Key
	return only
}
