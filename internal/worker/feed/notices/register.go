package notices

import (
	"context"
	"fmt"
	"sort"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// The census keeps its register in the settings of the head [storage.ChangesName], and its entries in the files beneath.
const (
	registerFormat = 1
	chunkFormat    = 2 // 1 has no tags
)

// A register lists the chunks that hold an entry for every name.
type register struct {
	id        uint64 // drawn at random, so that a cursor from before a restore of the cluster shows; 0 if there is none yet
	published stamp  // no entry is later, and every later change of one is
	resume    string // the last name of a pass that hasn't finished
	chunks    []chunk
}

// A chunk has the entries, in order of name, after the last of the chunk before.
type chunk struct {
	last    string // lastName in the final one
	changed stamp  // the latest of its entries
	file    string // none if it has no entries
	size    int
	hash    uint64
}

// lastName comes after any tenant's.
const lastName = "~"

// chunkAfter returns the index of the chunk with the names that follow one.
func (g *register) chunkAfter(name string) int {
	return sort.Search(len(g.chunks), func(i int) bool { return g.chunks[i].last > name })
}

func (g *register) encode() []byte {
	b := wire.Bytes(wire.Uint(wire.Fixed([]byte{registerFormat}, g.id), g.published), g.resume)
	for _, s := range g.chunks {
		b = wire.Fixed(wire.Len(wire.Bytes(wire.Uint(wire.Bytes(b, s.last), s.changed), s.file), s.size), s.hash)
	}
	return b
}

func readRegister(head lease.Head) (*register, error) {
	if len(head.Settings) == 0 {
		return &register{chunks: []chunk{{last: lastName}}}, nil
	}
	r := wire.NewReader(head.Settings)
	r.Version("the register of changed tenants", registerFormat)
	g := &register{id: r.Fixed(), published: stamp(r.Uint()), resume: r.Text()}
	for r.More() {
		g.chunks = append(g.chunks, chunk{r.Text(), stamp(r.Uint()), r.Text(), int(min(r.Uint(), storage.MaxFile)), r.Fixed()})
	}
	return g, r.Close()
}

// read fails with [storage.ErrNoFile] if the chunk is damaged, too.
func (s chunk) read(ctx context.Context, from storage.Storage) ([]entry, error) {
	if s.file == "" {
		return nil, nil
	}
	data := make([]byte, s.size)
	if err := from.ReadFile(ctx, storage.ChangesName, s.file, 0, data); err != nil {
		return nil, err
	}
	if xxh3.Hash(data) != s.hash {
		return nil, fmt.Errorf("%w: %s of %s is damaged", storage.ErrNoFile, s.file, storage.ChangesName)
	}
	r := wire.NewReader(data)
	return readEntries(r, r.VersionUpTo("a chunk of changed tenants", chunkFormat) > 1)
}

func newChunk(last, file string, entries []entry) (s chunk, data []byte) {
	data = []byte{chunkFormat}
	for _, e := range entries {
		data, s.changed = wire.Uint(e.append(data), e.tag), max(s.changed, e.changed)
	}
	return chunk{last, s.changed, file, len(data), xxh3.Hash(data)}, data
}

// revise returns a chunk's entries, given the present state and tag of each of its names, in order. A name that storage has lost counts as deleted.
func revise(old, found []entry, now stamp) (entries []entry, changed bool) {
	for len(old) > 0 || len(found) > 0 {
		var e entry
		if len(found) == 0 || len(old) > 0 && old[0].Name <= found[0].Name {
			e, old = old[0], old[1:]
		}
		is := entry{State: State{Name: e.Name, ID: e.ID, Deleted: true}}
		if len(found) > 0 && (e.Name == "" || e.Name == found[0].Name) {
			is, found = found[0], found[1:]
		}
		if is.State != e.State {
			e, changed = e.then(is.State, now), true
		}
		e.tag, changed = is.tag, changed || is.tag != e.tag
		entries = append(entries, e)
	}
	return entries, changed
}
