package pagefile

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"paddock/internal/base/wire"
)

// Tags is what a manifest knows of its tenant's tags. Package tenant/tags gives the stamp and the end their meaning.
type Tags struct {
	Table   Block // the zero Block if there is none
	Stamp   uint64
	NextEnd int64
	Orders  uint64 // counts the changes of the table that an operator has been told of
	// Encrypted says that the table is, and all its images.
	Encrypted bool
}

// Plain says whether any of the tags has a file that isn't encrypted.
func (t Tags) Plain() bool { return t.Table != Block{} && !t.Encrypted }

// A TagTable has the images that a tenant keeps beside its history.
type TagTable struct {
	Catalogs []Block
	// Files are all that those need, so that a sweep reads one block however many tags there are.
	Files Needs
	Notes []byte // the caller's
}

const tagTableFormat = 1

// TagTable reads the table that a manifest names, or returns an empty one.
func (b Blocks) TagTable(ctx context.Context, of Tags) (TagTable, error) {
	t := TagTable{Files: Needs{}}
	if of.Table == (Block{}) {
		return t, nil
	}
	data, err := b(ctx, of.Table)
	if err != nil {
		return t, fmt.Errorf("read the table of tags: %w", err)
	}
	r := wire.NewReader(data)
	r.Version("a table of tags", tagTableFormat)
	t.Catalogs = readBlocks(r)
	for range r.Len() {
		name := r.Text()
		t.Files[name] = r.Int()
	}
	t.Notes = r.Bytes()
	return t, r.Close()
}

// PutTagTable stores a table of catalogs and notes in a file of its own, and closes the builder. old is the table that it replaces.
// If the tenant is encrypted, a reader with no key gets the outline in place of the notes.
func (b *Builder) PutTagTable(old TagTable, catalogs []Block, notes, outline []byte) (Block, error) {
	files, counted := Needs{}, []Block(nil)
	if !slices.ContainsFunc(old.Catalogs, func(k Block) bool { return !slices.Contains(catalogs, k) }) {
		maps.Copy(files, old.Files)
		counted = old.Catalogs
	}
	for _, k := range catalogs {
		if !slices.Contains(counted, k) {
			if _, err := b.files.AddNeeds(b.ctx, files, k); err != nil {
				return Block{}, err
			}
		}
	}
	data := wire.Len(appendBlocks([]byte{tagTableFormat}, catalogs), len(files))
	for _, name := range slices.Sorted(maps.Keys(files)) {
		data = wire.Int(wire.Bytes(data, name), files[name])
	}
	return b.finish(wire.Bytes(slices.Clip(data), notes), wire.Bytes(slices.Clip(data), outline), tight)
}

// A Keep says that a rewrite makes a tag's image, and on what. The images of a tenant's tags are built on each other, and
// apart from its checkpoints. All of them stay, so a page that moves is stored twice, and pages move as little as they can.
type Keep int

// The bases.
const (
	// OnCheckpoint is for a tenant's first tag. It shares only files that would keep next to nothing of the history around it.
	OnCheckpoint Keep = iota + 1
	// OnTag is for all later ones.
	OnTag
)

// manyKeptFiles is how many small files a tag's image may have before they are merged. Each tag adds about one.
const manyKeptFiles = 256

// keptVictims is chooseVictims for a tag's image.
func keptVictims(files []usage, keep Keep) map[int]bool {
	victims, own, live := map[int]bool{}, 0, 0
	for slot, u := range files {
		if u.live == 0 || u.file.Shared {
			continue
		}
		own, live = own+1, live+u.live
		// Two thirds of such a file have changed, so moving the rest adds at most half to what changes cost.
		if keep == OnCheckpoint && u.mixed() || float64(u.live) < mostlyGarbage*float64(u.pages.end) && u.garbage() > garbageFloor {
			victims[slot] = true
		}
	}
	if own > manyKeptFiles+live/bytesPerFile {
		maps.Copy(victims, chooseVictims(files, false))
	}
	return victims
}
