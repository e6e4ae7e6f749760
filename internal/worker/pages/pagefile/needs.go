package pagefile

import "paddock/internal/base/lease"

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
