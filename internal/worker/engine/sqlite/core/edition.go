package core

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/wire"
)

// An Edition is what a schema says. All the databases in which it says the same can have one Edition.
type Edition struct {
	Objects []unique.Handle[Object] // in the order of sqlite_schema
	Serial  uint64                  // which no other has, and isn't 0

	virtual  []string        // the folded names of its virtual tables
	indexed  map[string]bool // the literals in its indexes' expressions and conditions
	collates bool            // an index's condition names a collation

	digests sync.Map // by Needs
	count   atomic.Int32
}

var lastEdition atomic.Uint64

// NewEdition returns the edition that has these objects.
func NewEdition(objects []unique.Handle[Object]) *Edition {
	e := &Edition{Objects: objects, Serial: lastEdition.Add(1), indexed: map[string]bool{}}
	for _, handle := range objects {
		switch o := handle.Value(); {
		case o.virtual:
			e.virtual = append(e.virtual, o.owner)
		case o.kind == "index":
			for literal := range sqltext.Literals([]byte(o.sql)) {
				e.indexed[string(literal)] = true
			}
			_, condition, _ := bytes.Cut(bytes.ToLower([]byte(o.sql)), []byte("where"))
			e.collates = e.collates || bytes.Contains(condition, []byte("collate"))
		}
	}
	return e
}

// OwnBytes returns the memory that e takes beside its objects.
func (e *Edition) OwnBytes() int64 {
	bytes := 512 + 8*len(e.Objects) + 16*len(e.virtual)
	for literal := range e.indexed {
		bytes += 48 + len(literal)
	}
	return int64(bytes)
}

// Indexed returns the literals that a statement may have to spell out for SQLite to use an index. Don't change it.
func (e *Edition) Indexed() map[string]bool { return e.indexed }

// Needs are what SQLite looked for while it prepared a statement, whether or not it found them.
type Needs = unique.Handle[needs]

// Both of its fields are sorted lists of folded names, with a NUL after each.
type needs struct{ names, parents string }

func joined(names []string) string {
	slices.Sort(names)
	return strings.Join(append(slices.Compact(names), ""), "\x00")
}

func split(list string) []string {
	names := strings.Split(list, "\x00")
	return names[:len(names)-1]
}

// A Digest stands for all that an edition says about some [Needs]. A shared statement is right for any database
// whose edition has the same digest of its needs as the one that it was prepared on.
type Digest [sha256.Size]byte

// Digest returns that of n.
func (e *Edition) Digest(n Needs) Digest {
	const most = 1024
	if known, found := e.digests.Load(n); found {
		return known.(Digest)
	}
	if e.count.Add(1)%most == 0 {
		e.digests.Clear()
	}
	digest := e.digest(n.Value())
	e.digests.Store(n, digest)
	return digest
}

func (e *Edition) digest(n needs) Digest {
	names, parents := map[string]bool{}, split(n.parents)
	for _, name := range split(n.names) {
		names[name] = true
	}
	for i := 0; len(parents) > 0 && i < len(e.Objects); i++ {
		if o := e.Objects[i].Value(); slices.ContainsFunc(parents, o.mayReference) {
			names[o.owner] = true
		}
	}
	for name := range names {
		if slices.Contains(e.virtual, holderOf(name)) {
			names[holderOf(name)] = true
		}
	}
	for _, handle := range e.Objects {
		if o := handle.Value(); o.counts && names[o.owner] {
			names["sqlite_sequence"] = true
		}
	}
	var said []byte
	for _, handle := range e.Objects {
		if o := handle.Value(); names[o.owner] || o.kind == "index" && names[o.folded] {
			said = wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(said, o.kind), o.name), o.table), o.sql)
		}
	}
	return sha256.Sum256(said)
}
