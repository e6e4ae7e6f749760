package leaselist

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// A Bucket is what lists need of storage. Keys are within the lists' own folder.
type Bucket interface {
	// Get returns no etag for an object that is missing.
	Get(ctx context.Context, key string) (data []byte, etag string, _ error)
	// Swap replaces the object that has the etag, or with none a missing one. [ErrConflict] may be the work of its own earlier attempt.
	Swap(ctx context.Context, key, etag string, data []byte) (newETag string, _ error)
	Put(ctx context.Context, key string, data []byte) error
	// Keys returns those in a folder, without it.
	Keys(ctx context.Context, folder string) ([]string, error)

	// Names returns a page of the tenants' names. It may have some that have no head.
	Names(ctx context.Context, after string) (names []string, next string, _ error)
	// Head reads one. It may be [storage.Entry.Unreadable].
	Head(ctx context.Context, name string) (storage.Entry, error)
}

var (
	// ErrConflict means that an object has changed.
	ErrConflict = errors.New("the object has changed")
	// ErrDamaged means that an object can't be decoded.
	ErrDamaged = errors.New("a list of leases is damaged")
)

const (
	format = 1
	// A list has so many lanes, so that a name seldom waits for an earlier one's write.
	lanes = 8
	// dropsKept records last for 42 hours at the usual rate.
	dropsKept = 512

	rootKey       = "root"
	summaryFolder = "summaries/"
)

func laneKey(worker string, i int) string { return fmt.Sprintf("lanes/%s/%d", worker, i) }

func dropKey(worker string, number uint64) string {
	return fmt.Sprintf("dropped/%s/%d", worker, number%dropsKept)
}

// A tag is drawn for each version of an object, so no etag recurs. It is never 0.
type tag uint64

func newTag() tag { return tag(rand.Uint64() | 1) }

// A list is its summary's names, and those of each lane whose version the summary doesn't cover.
type summary struct {
	tag    tag
	covers [lanes]tag
	names  []string
	last   drop
}

// A lane has names that were added after the summary.
type lane struct {
	tag   tag
	names []string
}

// A drop records the names that left a list at once. The tags chain them, so that a list which has gone back shows.
type drop struct {
	number      uint64
	tag, parent tag
	names       []string
}

// A root says how far the lists can be trusted.
type root struct {
	tag     tag
	pass    tag    // 0 until one begins
	era     string // in which it began
	after   string // how far it has come
	done    bool
	damaged bool     // a list was, and no pass has begun since
	unread  []string // whose heads it couldn't read, and so may be open
}

type object interface {
	append([]byte) []byte
	read(*wire.Reader)
}

func (s *summary) append(b []byte) []byte {
	b = wire.Fixed(b, s.tag)
	for _, t := range s.covers {
		b = wire.Fixed(b, t)
	}
	return s.last.append(appendNames(b, s.names))
}

func (s *summary) read(r *wire.Reader) {
	s.tag = tag(r.Fixed())
	for i := range s.covers {
		s.covers[i] = tag(r.Fixed())
	}
	s.names = readNames(r)
	s.last.read(r)
}

func (l *lane) append(b []byte) []byte { return appendNames(wire.Fixed(b, l.tag), l.names) }
func (l *lane) read(r *wire.Reader)    { *l = lane{tag(r.Fixed()), readNames(r)} }

func (d *drop) append(b []byte) []byte {
	return appendNames(wire.Fixed(wire.Fixed(wire.Uint(b, d.number), d.tag), d.parent), d.names)
}

func (d *drop) read(r *wire.Reader) {
	*d = drop{r.Uint(), tag(r.Fixed()), tag(r.Fixed()), readNames(r)}
}

func (t *root) append(b []byte) []byte {
	b = wire.Bytes(wire.Bytes(wire.Fixed(wire.Fixed(b, t.tag), t.pass), t.era), t.after)
	return appendNames(wire.Bool(wire.Bool(b, t.done), t.damaged), t.unread)
}

func (t *root) read(r *wire.Reader) {
	*t = root{tag(r.Fixed()), tag(r.Fixed()), r.Text(), r.Text(), r.Bool(), r.Bool(), readNames(r)}
}

func appendNames(b []byte, names []string) []byte {
	b = wire.Len(b, len(names))
	for _, name := range names {
		b = wire.Bytes(b, name)
	}
	return b
}

func readNames(r *wire.Reader) (names []string) {
	for range r.Len() {
		if names = append(names, r.Text()); !storage.Tracked(names[len(names)-1]) {
			r.Fail(wire.ErrMalformed)
			return nil
		}
	}
	return names
}

func encode(o object) []byte {
	b := o.append([]byte{format})
	return wire.Fixed(b, xxh3.Hash(b))
}

func decode(data []byte, into object) error {
	end := len(data) - 8
	if end < 0 || xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return ErrDamaged
	}
	r := wire.NewReader(data[:end])
	r.Version("a list of leases", format)
	into.read(r)
	return r.Close()
}

// load leaves into as it is if the object is missing. It returns the etag of a damaged one too.
func load(ctx context.Context, b Bucket, key string, into object) (etag string, _ error) {
	data, etag, err := b.Get(ctx, key)
	if err == nil && etag != "" {
		err = decode(data, into)
	}
	if err != nil {
		return etag, fmt.Errorf("%s: %w", key, err)
	}
	return etag, nil
}
