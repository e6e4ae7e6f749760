package pagefile

import (
	"context"
	"maps"
	"math/bits"
	"slices"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A Catalog describes one checkpoint, or the outcome of one large change.
type Catalog struct {
	Image    *Image
	Sections map[string][]Block // the caller's named blobs
	Span     []Block            // the changes since the checkpoint before
	// Back leads to earlier checkpoints, newest first: the one before, and for each power of two
	// the latest whose number it divides. So any checkpoint is a logarithmic number of steps away.
	Back []Link
}

// A Link leads to one checkpoint.
type Link struct {
	Number  uint64 // checkpoints count from 0, the tenant's creation
	TXID    lease.TXID
	Time    clock.Date // of the record at TXID
	Catalog Block      // the zero Block for a tenant that was created empty
}

// BackLinks returns Back for the checkpoint after previous, given previous's own.
func BackLinks(previous Link, itsBack []Link, oldest uint64) []Link {
	links := []Link{previous}
	for _, l := range itsBack {
		if l.Number > oldest && bits.TrailingZeros64(l.Number) > bits.TrailingZeros64(links[len(links)-1].Number) {
			links = append(links, l)
		}
	}
	return links
}

// Twins returns Back for a checkpoint that takes the place of previous as all of the history, given previous's own. It leads to
// previous, and to the first that had the same txid. Replicas and backups that know one of those can tell that they lack nothing.
func Twins(previous Link, itsBack []Link) []Link {
	links := []Link{previous}
	for _, l := range itsBack {
		if l.TXID == previous.TXID {
			links = append(links[:1], l)
		}
	}
	return links
}

func (l Link) inDoubt() bool { return !l.Time.Sure() }

func (l Link) append(b []byte, doubt bool) []byte {
	return l.Catalog.Append(l.Time.Append(wire.Uint(wire.Uint(b, l.Number), l.TXID), doubt))
}

func readLink(r *wire.Reader, doubt bool) Link {
	return Link{Number: r.Uint(), TXID: lease.TXID(r.Uint()), Time: clock.ReadDate(r, doubt), Catalog: ReadBlock(r)}
}

// extents returns the files that hold the catalog's pages and sections, and where in each they end.
func (c Catalog) extents() map[FileID]uint32 {
	ends := map[FileID]uint32{}
	for _, u := range c.Image.files {
		if u.live > 0 {
			ends[u.file] = u.pages.end
		}
	}
	for _, blocks := range c.Sections {
		for _, k := range blocks {
			ends[k.file] = max(ends[k.file], k.at.end)
		}
	}
	return ends
}

// Retire frees the disk cache of the tenant's own files that old uses and next doesn't.
func (f *Files) Retire(old, next Catalog) {
	used := next.extents()
	for id, end := range old.extents() {
		if _, ok := used[id]; !ok && !id.Shared {
			f.store.disk.forget(f.key(id), extent{0, end + wholeFile}) // a catalog, or dead pages, may follow
		}
	}
}

// outline returns the catalog without the checksums that come from the pages, by which a guess at those could be tested.
// No page can be read through it: it keeps the places of the branches, but no node has their hash.
func (c Catalog) outline() Catalog {
	im := *c.Image
	im.Sum, im.branches = 0, slices.Clone(im.branches)
	for i := range im.branches {
		im.branches[i].hash = min(im.branches[i].hash, standIn)
	}
	c.Image = &im
	return c
}

// Plain says whether any page or section lies in a file of the tenant's own that isn't encrypted.
func (c Catalog) Plain() bool {
	for id := range c.extents() {
		if id.plain() {
			return true
		}
	}
	return false
}

// Format 1 has no patches. Only a catalog with a date in doubt has format 3.
const catalogFormat = 3

func (c Catalog) bytes() []byte {
	format := byte(2)
	if slices.ContainsFunc(c.Back, Link.inDoubt) {
		format = catalogFormat
	}
	b := wire.Len(c.Image.append([]byte{format}), len(c.Sections))
	for _, name := range slices.Sorted(maps.Keys(c.Sections)) {
		b = appendBlocks(wire.Bytes(b, name), c.Sections[name])
	}
	b = wire.Len(appendBlocks(b, c.Span), len(c.Back))
	for _, l := range c.Back {
		b = l.append(b, format > 2)
	}
	return b
}

func parseCatalog(b []byte) (Catalog, error) {
	r := wire.NewReader(b)
	format := r.VersionUpTo("a checkpoint's catalog", catalogFormat)
	c := Catalog{Image: readImage(r, format > 1), Sections: map[string][]Block{}}
	for range r.Len() {
		name := r.Text()
		c.Sections[name] = readBlocks(r)
	}
	c.Span = readBlocks(r)
	for range r.Len() {
		c.Back = append(c.Back, readLink(r, format > 2))
	}
	return c, r.Close()
}

// Latest reads the manifest's latest catalog. If its file is small, the same call to storage
// brings the pages and sections in it.
func (f *Files) Latest(ctx context.Context, m Manifest) (Catalog, error) {
	return Blocks(func(ctx context.Context, k Block) ([]byte, error) {
		return f.readBlock(ctx, k, extent{min(m.Preload, k.at.start), k.at.end})
	}).Catalog(ctx, m.Latest.Catalog)
}
