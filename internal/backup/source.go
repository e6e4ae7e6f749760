package backup

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

const (
	readAhead = 32
	cacheWait = time.Minute
)

// pieces come in the order of their names. An error ends them.
type pieces = iter.Seq2[piece, error]

// A source reads names from indexes and layers. With a cache it suits many short reads, and without one a long read.
type source struct {
	place   Place
	cache   *pieceCache
	loading singleflight.Group
	givenUp []stretch
}

// tenants yields the snapshot's tenants from a name on. An error ends the sequence.
func (src *source) tenants(ctx context.Context, s *Snapshot, from string) iter.Seq2[entry, error] {
	only := func(owner *tip, all pieces) pieces {
		return filter(all, func(p piece) bool { return s.owner(p.Name) == owner && !src.hides(s, p.Name) })
	}
	sources := []pieces{only(nil, src.index(ctx, s.Tenants, from))}
	for _, t := range s.Tips {
		for _, l := range t.Layers {
			sources = append(sources, only(t, src.layer(ctx, l, from)))
		}
	}
	return entries(merge(sources))
}

// find returns the entry of a tenant or a template. It reads one block of each layer, all at once.
func (src *source) find(ctx context.Context, s *Snapshot, name string) (entry, error) {
	var sources []pieces
	switch t := s.owner(name); {
	case storage.IsTemplate(name):
		sources = append(sources, src.index(ctx, s.Templates, name))
	case src.hides(s, name):
	case t == nil:
		sources = append(sources, src.index(ctx, s.Tenants, name))
	default:
		sources = src.layers(ctx, t.Layers, name)
	}
	for i, all := range sources {
		sources[i] = func(yield func(piece, error) bool) {
			for p, err := range all {
				if err != nil || p.Name == name {
					yield(p, err)
				}
				return
			}
		}
	}
	for e, err := range entries(merge(sources)) {
		return e, err
	}
	return entry{}, fmt.Errorf("%s: %w", name, errNotListed)
}

func filter(all pieces, keep func(piece) bool) pieces {
	return func(yield func(piece, error) bool) {
		for p, err := range all {
			if (err != nil || keep(p)) && !yield(p, err) {
				return
			}
		}
	}
}

// entries takes pieces beneath which no layer lies.
func entries(all pieces) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for p, err := range filter(all, func(p piece) bool { return !p.gone }) {
			var e entry
			if err == nil && p.Head == nil {
				err = fmt.Errorf("the log of %s %w: it follows no head", p.Name, errDamaged)
			} else if err == nil {
				e, err = newEntry(p.row)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

func (src *source) index(ctx context.Context, x index, from string) pieces {
	return func(yield func(piece, error) bool) {
		for parts := range slices.Chunk(x.from(from), src.ahead(from)) {
			lists, errs := make([][]piece, len(parts)), make([]error, len(parts))
			var reading sync.WaitGroup
			for i, p := range parts {
				reading.Go(func() {
					lists[i], errs[i] = src.cached(ctx, p.key(), func(ctx context.Context) ([]piece, error) { return p.read(ctx, src.place) })
				})
			}
			reading.Wait()
			for i := range parts {
				if !yieldFrom(from, lists[i], errs[i], yield) {
					return
				}
			}
		}
	}
}

// ahead returns how many blocks or parts to fetch at once.
func (src *source) ahead(from string) int {
	if src.cache == nil && from == "" {
		return readAhead
	}
	return 1
}

func (src *source) layers(ctx context.Context, layers []*layer, from string) (each []pieces) {
	for _, l := range layers {
		each = append(each, src.layer(ctx, l, from))
	}
	return each
}

func (src *source) layer(ctx context.Context, l *layer, from string) pieces {
	return func(yield func(piece, error) bool) {
		blocks, err := l.directory(ctx, src.place)
		if err != nil {
			yield(piece{}, err)
			return
		}
		first, _ := slices.BinarySearchFunc(blocks, from, func(k block, name string) int { return strings.Compare(k.last, name) })
		for blocks = blocks[first:]; len(blocks) > 0; {
			n := 1
			for n < min(len(blocks), src.ahead(from)) && blocks[n].Pack == blocks[0].Pack {
				n++
			}
			if !src.blocks(ctx, l, blocks[:n], from, yield) {
				return
			}
			blocks = blocks[n:]
		}
	}
}

// blocks fetches neighbours with one request, and decodes one at a time.
func (src *source) blocks(ctx context.Context, l *layer, blocks []block, from string, yield func(piece, error) bool) bool {
	var stored []byte
	for _, k := range blocks {
		listed, err := src.cached(ctx, l.blockKey(k), func(ctx context.Context) (_ []piece, err error) {
			if stored == nil {
				if stored, err = l.fetch(ctx, src.place, blocks[0].extent, blocks[len(blocks)-1].extent); err != nil {
					return nil, err
				}
			}
			return unpack(l, k.extent, stored[k.Offset-blocks[0].Offset:][:k.Length], readPiece)
		})
		if !yieldFrom(from, listed, err, yield) {
			return false
		}
	}
	return true
}

func yieldFrom(from string, listed []piece, err error, yield func(piece, error) bool) bool {
	if err != nil {
		yield(piece{}, err)
		return false
	}
	for _, p := range listed {
		if p.Name >= from && !yield(p, nil) {
			return false
		}
	}
	return true
}

// cached goes on reading for a caller that gives up, so that a slow place is of use to the next.
func (src *source) cached(ctx context.Context, key string, read func(context.Context) ([]piece, error)) ([]piece, error) {
	if src.cache == nil {
		return read(ctx)
	}
	if listed, ok := src.cache.get(key); ok || slices.ContainsFunc(src.givenUp, func(st stretch) bool { return st.key == key }) {
		return listed, nil
	}
	return parallel.Share(ctx, &src.loading, key, func() ([]piece, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cacheWait)
		defer cancel()
		listed, err := read(ctx)
		if err != nil {
			return listed, stretchError{err, key}
		}
		src.cache.add(key, listed)
		return listed, nil
	})
}

// merge yields one piece for each name in the sources, of which the oldest comes first. It begins to read them all at once.
func merge(sources []pieces) pieces {
	return func(yield func(piece, error) bool) {
		all := make(streams, len(sources))
		var opening errgroup.Group
		for age, source := range sources {
			next, stop := iter.Pull2(source)
			defer stop()
			all[age] = &stream{next: next, age: age}
			opening.Go(all[age].advance)
		}
		err := opening.Wait()
		all = slices.DeleteFunc(all, func(s *stream) bool { return s.Name == "" })
		for heap.Init(&all); err == nil && len(all) > 0; {
			var p piece
			if p, err = all.take(); err == nil && !yield(p, nil) {
				return
			}
		}
		if err != nil {
			yield(piece{}, err)
		}
	}
}

// A stream is a source, and the piece that it is at. That has no name at the end.
type stream struct {
	piece
	next func() (piece, error, bool)
	age  int
}

// advance passes over names that it has had. In a pass's progress the base's rest may begin before its own parts end.
func (s *stream) advance() (err error) {
	for last, more := s.Name, true; more && err == nil && s.Name <= last; {
		s.piece, err, more = s.next()
	}
	return err
}

// streams is a heap.
type streams []*stream

// take joins all the pieces of the first name.
func (h *streams) take() (p piece, err error) {
	for name := (*h)[0].Name; len(*h) > 0 && (*h)[0].Name == name; {
		first := heap.Pop(h).(*stream)
		if p, err = p.then(first.piece); err == nil {
			err = first.advance()
		}
		if err != nil {
			return p, err
		}
		if first.Name != "" {
			heap.Push(h, first)
		}
	}
	return p, nil
}

func (h *streams) Len() int      { return len(*h) }
func (h *streams) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *streams) Push(s any)    { *h = append(*h, s.(*stream)) }

func (h *streams) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.Name < b.Name || a.Name == b.Name && a.age < b.age
}

func (h *streams) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
